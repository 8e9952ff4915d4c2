# A second site could not revoke the certificates of the first

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** after a move, `certificate revoke` did not know an administrator's name. For a host it exited with 0, but the certificate from before its last renewal still connected.
- **Cause:** a revocation listed serials, and a new site learns only the one that a holder presents at a renewal.
- **Fix:** at a later site, a revocation by name also refuses each certificate of that name that was issued before it. It is stored like a serial, so it survives `recover` and the next move. `certificate list` and `rotate-ca` say that they do not know every holder, and the procedure has administrators renew.
- **Rejected:** revoking the key, which does not reach a holder that has never connected. Storing the inventory in the bucket, which would lack the certificates of earlier releases. Neither was built.
- **Cost:** a misspelled name gives a notice instead of an error. The time is the tool's, so if its clock is ahead, that name cannot join again for as long. A first site that still runs can issue a later certificate. It needs cluster version 5.
- **Test:** `TestSecondSiteRevokesTheCertificatesOfTheFirstByName`.
