# Scheduling exports

Admission multiplied the length of one queue by the mean duration of its jobs. 512 large exports filled every worker and left
that queue short, so no writer was slowed and small saves waited behind them.

Each figure is from one run, on a machine that other jobs overloaded.

## Size classes and admission

| Option | Outcome |
|---|---|
| Wait while the oldest mark is too old | Rejected by calculation: by then a fast writer has queued minutes of work. |
| One byte budget | Rejected: one huge file would stop every save. |
| Store the size in each mark | Rejected: every rename and walk would have to carry it. An export reads the size anyway, so a large one is queued again, for two local queries. |
| **Three classes, each bounded by its recent rate** | Chosen. |

One gateway, PutObject and UploadPart delayed by 3 s, one writer of 100 files of 20 MB:

| | 0700cb2 | Size classes |
|---|---|---|
| The writer finishes after | 23 s | 65 s |
| Longest time from a save to its version | 84 s | 11 s |
| The last export ends after | 107 s | 72 s |

The same change doubled the part budget to 128 MiB, since single PUTs above 1 MiB now use it too. That probably explains the last row.

A save enters the backlog only after `--export-delay`, so writers overshoot by what they can save in that time.

## Obsolete uploads

Aborting for each newer revision would never export a busy file. An upload is aborted when the file at its key has at most half its
size, which covers unlink, rename, truncation and replacement with one rule. It polls, because the unlink of a file that was never
exported marks no key.

## Repeated exports

60 appends to an 8 MiB file in about 6 s made 20 versions. The interval of 1 s per MiB permits one every 8 s. It keeps documents up
to 1 MiB within the lag limit of 1 s, and its cap of 30 s leaves half of the convergence time for the export.

## Moves under a rate limit

| 3,000 files, 500 writes/s for the prefix | Write requests, other than deletes |
|---|---|
| 2,048 fixed workers | 18,299 |
| Halve on `SlowDown`, grow by an eighth every 250 ms | 3,345 and 3,458 in two runs |

`duplexfs bench rename --files 50000 --hosts 2 --stores 1 --store-profile s3 --write-rate 200 --prefix-write-rate 3500` moved 1,600
files/s with 50,691 copies. A file needs a copy and a delete, so the limit permits about 1,650 beside the writers.

The limit belongs to the gateway, not to a prefix, so a throttled move also slows a concurrent one elsewhere.
