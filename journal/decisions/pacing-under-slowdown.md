# Pacing exports and saves under SlowDown

## Problem

With a store that accepts 40 writes a second and programs that save 200, thousands of acknowledged files were absent from the bucket 65 s after the last save.
A key left the backlog after 30 s of refusals, so each gateway admitted its minimum of 2,048 keys again. The retries reached 6,500 requests a second, and an object client got 503 for about 70% of its PUTs.

## Options

| Option | Result |
|---|---|
| Keep refused keys in the backlog | 2,048 keys for each of 3 gateways take 150 s at 40 a second, which misses P3. One prefix that is refused for good would also stop all saves. |
| The adaptive concurrency of moves | One export at a time is still hundreds of requests a second when a refusal takes milliseconds. |
| A rate for each top-level prefix | A limit on the whole bucket, with thousands of such prefixes, is not noticed. |
| One rate for each gateway, below the common prefix of the refused keys, with a backlog of its own | Chosen. Two throttled prefixes at once slow everything below their common parent. |

The rate falls to 0.75 of what was accepted in an interval of 0.5 s with over 5% refusals, and then grows faster the longer there is none: back to the limit in about 3 s, and a hundredfold in about 13 s.
The 5%, and a minimum of 8 refusals, keep the occasional 503 of Amazon S3 and a single refused key from starting it. A store that refuses over 5% whatever the rate [has its own rule](../bugs/exports-under-random-slowdown.md).

## Measured

| Load | Before | After |
|---|---|---|
| 20 writes a second accepted, 4 writers for 20 s, one gateway | 8,167 PUTs for 871 files | 440 PUTs for 407 files |
| 40 accepted, 200 offered for 90 s, 3 gateways | thousands absent after 65 s | 3,509 saves (39 a second), none absent |
| 150 accepted, 200 offered for 50 s, 3 gateways, and an object client that sends 10 PUTs a second; one run each | 155 of its 463 PUTs refused | 7 of 453 refused; 7,367 saves |
| Move of 3,000 files, 500 accepted | not measured again | 3,343 writes |

Exports that `duplexfs sync` or strict mode waits for are not paced; their callers retry every 100 ms.

## Two refusing prefixes

An independent tester (a model) found that two refusing prefixes widened the pacing to the whole bucket, so that saves below a healthy third took up to 49 s. A top-level prefix is now paced only after a refusal of its own,
unless over 64 have one. The slowest such save then took 0.1 s (`TestTwoRefusingPrefixesDoNotPaceAThird`). Two refusing subdirectories of one top-level prefix still slow their siblings, and `status` still names the common prefix.
