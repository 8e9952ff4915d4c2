# `recover` exited with 0 after it had named losses

- **Found by** an independent tester (a model).
- **Symptom:** a script saw success although the report named a lost save, a refused key or an object that should have been deleted.
- **Cause:** the exit status said only whether every step had run.
- **Fix:** it is 1 if the report names a loss, a refusal, an undeleted object or a later change from the audit logs. The message says that the cluster serves.
- **Rejected:** failing for each conflict copy, which is the prescribed result of a race or a draft. Failing whenever a shard was behind, which is every recovery with `--lost`.
  Failing `sync` for an absent path: the manual uses it to wait for a delete and for the old path of a rename, so it only says that the path is absent.
- **Cost:** a script must tell this failure from an interruption by its message.
- **Tests:** `runRecovery` compares the exit status with the report in each test of package `recovery`.
