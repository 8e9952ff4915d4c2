# A document got the tags of another, or lost its own

- **Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After `mv b c; mv a b`, the content of `a` had the tags of `b`. | The metadata of the name ranked above that of the file. | The order is reversed: the file's own object, then what it has inherited, then its new name. |
| A new scan inherited the tags of one that another user had filed away 30 s earlier. | Any next file of a name inherited, for a day. | A name that an unlink or a rename has vacated passes its metadata only to the same host and user, within 10 s on the leader's boot clock. |
| An upload that ended between an editor's two renames stripped the KMS key and the tags. | Its conflict copy consumed the record of the vacated name. | Only an import that takes the name consumes it. |

- **Cost:** a program that leaves a name vacant for over 10 s starts a new document, with the bucket's default encryption. A rename over an object reads the tags of both.
- **Tests:** `TestRenamedObjectKeepsItsOwnMetadataAndTags`, `TestVacatedNamePassesItsMetadataOnlyToItsRemoverWithinTenSeconds`, `TestShadowedVersionLeavesTheMetadataOfAVacatedName`.
