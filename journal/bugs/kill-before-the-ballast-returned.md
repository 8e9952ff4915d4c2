# A gateway that was killed just after its start on a full disk had no ballast file

Found by `TestGatewayStartsRepeatedlyOnFullDisk` in one run of the whole suite. Six starts logged that they used the ballast file. The seventh did not, and failed with `ENOSPC`.

A start removes that file, and a goroutine took the space back beside the one that serves. The inferred order is that the gateway answered and was killed before that goroutine ran. The first guess was that the new rule for the log's size used more space.

The gateway now takes the space back before it answers. The failure did not repeat on the old code in 42 runs, so `TestNodeHasItsBallastBeforeItAnswers` forces the order with one processor. It failed 10 of 10 runs without this change.

The same run failed `TestSaves/sync succeeds if a handle closes during its save`, whose own retry was wrong. Its second attempt wrote at an offset of a file with content, an edit in place for which `fsync` must fail. Nine of ten starved processes showed that. Each attempt now has an empty file, and the assertions are the same. Nobody else has reviewed that change.
