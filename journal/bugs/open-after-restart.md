# An open waited 25 s after a restart

- **Case:** K13. **Found by** the failover benchmark, as a stall of 22 to 29 s at peak load.
- **Symptom:** three gateways were killed with 1,500 unanswered exports. Eight kinds of call and synchronization then took at most 1.4 s. The open for writing of a key that had also received a PUT took 26 s.
  That duration fits the benchmark's, which was not repeated.
- **Cause:** a writer starts from the current version, and the import of that PUT waited out the lifetime of the unanswered write.
- **Fix:** if the current object fails the condition of a write of an earlier leader, that write is abandoned at once. The next export of the key still waits, because a delete or an
  export of the former bytes could restore the condition while the write is in transit. The same open now takes 0.9 s, including the election.
- **Cost:** one HEAD for each check of such a write. If the key has no export before a later leader change, its first one waits for 25 s from that change.
- **Second fix:** on a store with conditional deletes, the same holds for a delete while a file operation waits for its key. Other imports do not look, since a move leaves thousands of such deletes.
- **Third fix:** the same holds for a write that timed out under the current leader. The scheduler now keeps the end of its lifetime beyond the key's task, for the next export. The open had taken 25.0 s.
- **Open:** on other stores an unanswered delete still delays the open, since it has no condition and its marker has no id. So does any unanswered write whose key a client has deleted, or has written with the same bytes. The following figures precede the third fix.
  With store errors and a gateway fault every few seconds, 7 of 33,924 calls still took 31 to 42 s. All were opens for writing or truncations.
  In another such run, goroutine dumps showed those calls in the import of their key. The wait for an unanswered write stops while its shard has no leader, and a new leader repeats up to 3 s of it, because leaders share no clock.
  One open after an unanswered delete took 25.7 s, 31.7 s with two more restarts of the gateway, and 37.8 s with four.
- **Tests:** `TestOpenAfterARestartDoesNotWaitForAnOvertakenExport`, `TestOpenAfterARestartDoesNotWaitForAnOvertakenDelete`, `TestOpenDoesNotWaitForAnUnansweredExportThatAPutHasOvertaken`, `TestNextTaskOfAKeyWaitsForTheWriteThatTheLastOneHasAbandoned`.
