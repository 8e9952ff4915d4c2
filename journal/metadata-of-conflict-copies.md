# A conflict copy lacked the KMS key and tags of its document

- **Case:** objects/03. **Found by** the independent test of the object side.
- **Symptom:** a rewrite or a temporary file that lost a race was stored without encryption, tags or user metadata.
- **Cause:** only a copy that referred to an object inherited from it. A rewrite refers to none, and a displaced file dropped what it had yet to inherit.
- **Fix:** a displaced file passes that on. The first export of any other copy inherits from the last two versions of the original key, the older first: the one that the file was made from, and the winner.
- **Rejected:** storing the replaced version at each import, which makes every entry larger and misses deletes.
- **Cost:** a listing and up to two HEADs for each such copy. After two PUTs during one save, the copy has the metadata of those PUTs.
- **Test:** `TestConflictCopyKeepsTheKMSKeyAndTags`.
