# An NFS takeover changed the result of a call

- **Found by** independent testers (models), and by reading.

| Symptom | Cause | Fix |
|---|---|---|
| An interrupted `cmd > file` published an empty file, and an interrupted LOCK half an edit | What the host did not reclaim counted as closed or unlocked | The retransmitted OPEN or LOCK is recorded, and its remains publish nothing |
| A logger's appends were no longer published | Its repeated WRITE counted as an edit | A repetition of saved bytes is no change |
| `futimens` was lost | Only memory had the time | The draft is staged again |
| A host hung while its prefix had no key | The next gateway resolved the root as for a first mount | A host that continues may lack its root, which its next call restores |
| A refusal hid a timeout, which left a draft unsettled | The first error was kept | A timeout takes precedence |

- **Cost:** one command for each interrupted OPEN or LOCK, and one for a change of attributes of a file with a draft.
- **Tests:** `test/nfs/interrupted_calls_test.go`, `TestTakeoverSucceedsWhileThePrefixHasNoKey`, `TestRefusalDoesNotHideTheTimeoutOfATakeover`.
