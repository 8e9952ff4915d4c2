# A strict listing omitted a prefix that was pruned during it

- **Found by** a reading of the code, and then reproduced with a delayed listing of the bucket.
- **Symptom:** an object client emptied a prefix and refilled it. While the event of the new key was late, one listing on a strict mount omitted the prefix.
- **Cause:** the comparison with the bucket found the prefix and its directory, and so did nothing. The periodic prune then removed the emptied directory before the page was read.
- **Rejected:** a check of the bucket before each prune. It costs a request for each, and a PUT can still fall between the check and the commit.
- **Fix:** the gateway checks the name of each subdirectory that the first page had before the comparison and lacks after it.
- **Cost:** one check for each subdirectory that vanishes during a strict listing.
- **Limit:** a directory's entries beyond its first 65,536 are not covered.
- **Test:** `TestStrictListingShowsAPrefixThatIsPrunedDuringIt`.

The manual also named a false `ENOENT` in a recreated working directory without a feed. That sentence was older than [its fix](recreated-directory.md).
The tests of working directories passed in two of two runs on MinIO, and `TestWorkingDirectorySurvivesEmptyPrefix` in three of three on the simulated store without a feed.
