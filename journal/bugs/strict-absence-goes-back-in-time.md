# A strict mount checked content, but not absence

**Found by** an independent tester (a model). In each case a program that alternates between the mount and the API went back in time.

| Symptom | Cause | Fix |
|---|---|---|
| After `ENOENT`, a GET returned the document that another host had removed | Only a name that exists waited for its export | A lookup that finds nothing waits for the deletes of that key and of the keys below it |
| `stat` found a tree of two levels whose only key was deleted | The emptied subdirectory kept its parent until the periodic check | The check of a name without keys prunes its subdirectories first |
| A listing had keys that the program had deleted | The late event of a PUT added an entry after the comparison with the bucket | Each page checks the entries that only an event has announced, and omits those that are gone |
| A directory rename moved the version before the program's own PUT, and left new keys behind | The rename trusted the imported subtree | It first compares the subtree with the bucket |

- **Rejected:** to read a page again until it has no unverified entry. That never ends under a stream of PUTs.
- **Failed test:** 150 rounds of PUTs, DELETEs and listings with late events passed without the fix. The test now delivers the event between the two requests of one listing.
- **Cost, on a strict mount only:** a lookup of an absent name makes one more round trip and two more listings of the bucket. It waits for a directory that is moving away from that name.
  A listing checks each unverified entry once. A directory rename lists each directory of the subtree once more, and waits for its pending exports.
- **Tests:** `TestStrictLookupOfAnAbsentNameWaitsForTheExportOfItsRemoval`, `TestStrictLookupOmitsATreeOfEmptiedPrefixes`, `TestStrictListingOmitsADeletedKeyWhoseEventFollowsItsComparison`, `TestStrictRenameOfADirectoryMovesItsCurrentObjects`.
