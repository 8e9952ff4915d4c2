# One key that the store did not serve stalled the reads of all others

Found by an independent tester (a model). While eight hosts read one object whose GETs got no reply, a ninth needed 26 to 31 s for each small file in another prefix. A throttled prefix cost it up to 20 s, which the shared read limit had introduced.

A download took its bytes from one FIFO budget of 96 MiB before its request, and kept them through three timeouts and the waits for a permit.

| Option | Result |
|---|---|
| A share for each key or directory | Not built. It slows one large read, and a prefix with many directories still fills the budget. |
| Cancel a slow download | Not built. On a slow link a timeout would select the costlier path. |
| Take the budget only when the answer begins | Not built. Nothing would bound the requests of a healthy store, whose bodies would wait in socket buffers. |
| Allocate the buffer when the answer begins, and return the share of a request without an answer after 1 s | Chosen. Such a download uses a budget of 32 MiB if it is answered after all. |

Ranges of up to 1 MiB also have their own budget, so downloads now use up to 160 MiB. A body that stalls after its first byte still keeps its share until its timeout. When a fault begins, large reads wait 1 s for each 24 requests that are ahead of them.

Test: `TestUnansweredDownloadsLeaveTheBudgetToOtherKeys`.
