# A failed `cmd > file` emptied the file when its host unmounted

- **Found by** an independent tester (a model).
- **Symptom:** the command failed with `ENOSPC`, and the old content stayed. The next end of that lease made the file empty, without a copy.
- **Cause:** the shell's close had staged the truncation, and nothing withdrew it after the failure. If the last save was refused instead, the request that abandons a created name published it at once.
- **Fix:** the failure itself starts the withdrawal, and so does a refused last save of written bytes.
- **Rejected:** a withdrawal only at the last close. The host can die before that.
- **Limit:** a host that cannot reach a gateway before its lease ends cannot withdraw. The truncation, whose close had succeeded, then applies.
- **Cost:** one request for each such failure.
- **Tests:** `TestLostChanges/staged_truncation_is_withdrawn_at_once`, `TestLostChanges/staged_truncation_is_withdrawn_at_the_close`.
