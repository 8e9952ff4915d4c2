# A panic in one call would have ended every gateway

Found by a review of the design (a model). No request is known to cause such a panic.

**Cause.** Package `rpc` did not recover. The router repeats a call whose connection closes, so one defective request
would end each gateway that became its shard's leader.

**Fix.** The call fails with an internal error, which its host treats as an unknown outcome, and the gateway logs the
stack. Not covered: goroutines that a handler starts, and a mutex that it holds without `defer`.

**Test.** `TestPanicOfAHandlerFailsOnlyItsCall`.
