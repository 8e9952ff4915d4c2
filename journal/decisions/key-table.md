# The key table and its simulation

## Decisions

- **Sequential procedures.** Import and export are blocking functions of one key, over a small interface. Time-based batchers below
  them combine commands, deletes and reads. Processing a batch of keys in phases was rejected without being built, because one slow
  request would delay the whole batch. The same functions run as coroutines in the simulation.
- **One command per import.** A directory's home is the shard of its prefix until it is renamed, so the key table calls the namespace
  inside the same command. Only renamed directories need messages.
- **A marker is an entry.** The marker `d/` is the entry with the empty name inside `d`. It needs no import, export or move code of its own.
- **Prefix updates are ordered** by the directory's rename count and its parent's walk count. So a walk's message and a worker's
  on-demand update can race or repeat.
- **Attributes are fetched lazily.** A listing has no user metadata. One HEAD per listed key would limit `duplexfs import` to the
  store's HEAD rate, so the first lookup pays for it instead.
- **No record for clean keys** would halve the rows that an import writes. It was not built: a move would have to create the records
  before it could use them.

## What the simulation found

| Fault | Fix |
|---|---|
| A PUT with an equal ETag was buried by a move's delete. Its event was lost, and no scan covered the removed prefix. | The scan also visits the prefixes of tombstones. |
| An export finished while its file moved to its alias, was repeated, and caused a needless conflict copy. | The result follows the alias. |
| `chmod` on an unlisted directory gave its marker a record without a base, so the first listing skipped the marker. | A directory's first lookup imports its marker. |
| The file side emptied an unlisted directory, which then never got a marker. | The check waits for the first listing. |
| A multipart upload completed below a delete whose reply was lost, which hid the delete marker from the history search. | The search skips multipart versions. |
| Two markers could be that of a delete whose reply was lost, and the version below the older one was lost. | Every candidate is recorded. |
| An event imported `d` into an unlisted directory. A directory that later took that name hid the existing keys below `d/`. | The first lookup of such a file also probes the prefix. |

The last needed about 290,000 random programs. The system checker found one more: a 5xx response was taken as proof that the store had
finished with a write. The store committed it later, and the gateway imported its own export. Every unknown outcome now waits.

With two deviations, the exhaustive test ran 3,465,386 schedules of 100 programs without a violation, in 22 minutes on 4 cores.

## The simulation can fail

Each mechanism was removed in turn, and the random test was run from seed 0.

| Removed | A failing seed |
|---|---|
| History search for an unknown outcome | 11 |
| Release of a version whose inode has left | 30 |
| Audit | 54 |
| Tombstone against a late listing | 721 |
| Wait for an unknown outcome | 2,665 |
| Record of a vacated directory name | none in 20,000, because the fault is transient; it has a scenario test instead |

## Leader changes

At first a deposed leader cancelled its requests, so each key with a write in flight waited 25 s after any election, and the wait
began again with each further election. The checker measured up to 62 s to converge. An outcome is a fact in any term, so a deposed
leader now finishes its writes and reports them to its successor. The remaining wait is recorded in the intent every 3 s.
