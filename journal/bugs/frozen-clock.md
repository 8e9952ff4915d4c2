# A leader whose clock omitted a pause answered stale reads

- **Case:** K21. A hypervisor freezes a leader and hides that time from its boot clock. After the freeze its lease seems valid for up to 0.54 s, although a successor has committed changes.
- **Earlier attempt:** a quorum round for each read took 92 to 95 µs instead of 0.33 to 0.35 µs on loopback ([history](open-cluster-limits.md)).
- **Fix:** a stale answer needs a request that was sent at least 60 ms after the lease really ended, and that arrives while the leader's clock says it has not.
  So the caller's clock has gained 60 ms on the leader's, whatever the delay of that request. A connection sends its clock with a request, at most every 20 ms.
  If it has gained 30 ms, or has sent none before, the gateway reads no further from it until a quorum has echoed a new frame or the leases have run out.
- **Rejected:**
  - Advancing the local clock to the caller's. A host could then end the leases of other hosts early.
  - Suspending all reads of the node. Each new connection would delay every host.
  - A longer frame header. Releases that differ could no longer read each other's version in the handshake.
- **Cost:** one clock read for each call, 12 bytes per 20 ms, and one round trip among gateways before the first request of a connection. A connection that was idle
  for 30 s pays that again, since its clock may drift by 0.1%. Peers answer that frame at once, instead of after 100 ms. None of these was measured.
- **Test:** `TestLeaderWhoseClockOmitsAPauseAnswersNoStaleRead` builds the gateway with a clock that can omit time, cuts the leader off and stops it with `SIGSTOP`.
  Without the call of `SetClockCheck`, a used and an unused connection both got the old size. No real hypervisor was used.
- **Impossible:** a pause that is hidden from the caller too, as on one frozen physical machine. Both then see the same clocks and messages as without a pause, so only
  a quorum round for each read can tell. The same holds for a frozen host and its own leases.
