# Calls of NFS hosts fail during repeated takeovers (open in part)

- **Found by** `TestRandomProgramsOfSeveralHosts` with `-hosts-interrupt`. Three calls in about 25 seeds had failed with `EIO` or `ESTALE`, and their logs were not kept.
- **Method:** `-hosts-moves 10 -hosts-step-names append_to_host_log,edit_host_log` made at least 5 of 12 seeds fail. Most had [these causes](nfs-takeover-skipped-a-publication.md), which are fixed.
- **Open:** each of these was seen once and gives `EIO`. Neither has a test.

| Trace | State |
|---|---|
| A second takeover overtook the first while that published an interrupted unlock. The logger's view was then unverified. | It is unknown why the inventory did not attribute that save to the view. |
| The pages of an append were flushed out of order, and the host repeated the first after a takeover. | The view had dropped those bytes, so the WRITE passed for an edit. The record was already saved. |

- **The remaining exception of the test:** with `-hosts-interrupt`, a descriptor of the report may fail with `EIO` or `ESTALE` only if the report has changed since its open, which must succeed. That happened with `ESTALE`, from the GETATTR of the lost view, in 1 of 30 seeds with ten moves in a round. That is the known issue of `TestNewOpenOfAReplacedFileSurvivesATakeover`, whose [fix cost too much](../decisions/nfs-known-issues.md).
