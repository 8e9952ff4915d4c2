# A gateway obeyed a revoked administrator for a second after its start

- **Found by** an independent tester (a model).
- **Symptom:** `history` and `restore` succeeded through a gateway that was down during the revocation.
- **Cause:** It served with its saved topology until the controller's first poll.
- **Fix:** After 3 s without a poll, a call by a host or an operator first waits until half of the peers have sent their
  topology. The first poll after such a silence does not count, because it can have waited in a socket.
- **Rejected:** Refusing such calls until a poll arrives. `status` and `recover` must work without a controller. Not
  built.
- **Correction:** the first version refused the call for good. That failed the rotation of an authority now and then,
  whose administrator still had a connection with its old certificate. The refusal is now one that callers retry.
- **Cost:** Up to 1 s for one call in 3 s while no peer answers. A gateway that reaches no peer still serves with what
  it knows.
- **Tests:** `TestRestartedGatewayRefusesAnAdministratorThatWasRevokedMeanwhile`.
