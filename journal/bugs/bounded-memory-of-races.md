# The memory of races had three bounds

- **Found by** a review of the documented limits. Content that lost beyond a bound stayed only in the version history.

| Bound | Fix | Cost |
|---|---|---|
| A name remembered its last 4 PUTs that programs had moved or removed | A PUT that leaves that list gets a row of its own. A change that would have copied it makes a retained copy | One evictable row for each such upload, for 1 to 2 weeks, as for an upload with a unique name |
| A key remembered 16,384 deletes of the gateway while an upload was in progress | The list marks its gap. Until that expires, a multipart upload below an unknown marker becomes a conflict copy | A needless copy if a client deletes its own upload of such a key |
| A new cluster knew none of the former one's race windows | The first `stat` or lookup of an object with older versions searches them for the former cluster's last export, and so does each import in the first race window. It is retained if a write replaced it within its window, unless a retained copy with its ETag has ever existed | Only on a bucket with a former owner: one listing each time, and for a recent predecessor a HEAD and another listing. With SSE-KMS the ETags differ, so the former cluster's copy is repeated |

- **Rejected:** to retain a PUT when it leaves the list. A drop box with a fixed name, whose files a program moves away, would get a permanent copy of each upload.
- **Rejected:** to examine each event of a new cluster's first minutes, also in unused directories. That adds a listing to every PUT while it imports its backlog. So the copy waits for the file's first use.
- **Second fix,** after an independent tester (a model) renamed a directory before any use of its files, and got 0 of 5 copies: the move of such an object makes the same search.
  That costs a HEAD and a listing for each moved object with older versions. If the file has left its key, the copy is private, because its directories can have left too.
- **Open:** one command examines 1,024 rows, since a message to its own shard would run in the same command. A program that overwrites a name from which others have removed more PUTs than that, in the 24 hours since it read it, gets no copy of the oldest.
- **Tests:** `TestStaleWriterGetsACopyOfEachRemovedPutSinceItsRead`, `TestUploadBelowADeleteThatTheRecordHasDroppedIsKept`, `TestNewClusterRetainsTheSavesOfTheFormerOneThatPutsReplace`, `TestKnownBugStaleWriterGetsABoundedNumberOfCopies`.
