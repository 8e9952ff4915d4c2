# `recover` omitted losses from its report

- **Cases:** operator/17, tools/08, tools/13. **Found by** the independent tests of the operator's tools.
- **Symptoms:** after an interruption, the second run reported nothing. A revoked host was accepted again, and the root and `%s3object` files lost their extended attributes, without a word.
- **Causes:** the report existed only in the command's memory, and left out the system shard. Attributes were applied before the root or the alias existed again, and dropped if they found no entry.
- **Fix:** shards store the report in a table that is not cleared, until a run has printed it. It has the system shard's time, and the later commands on that shard from the audit logs.
  Attributes wait for the root, import the directory beside an alias, and are reported if their path is gone.
  `certificate revoke` also stores each serial in the bucket, and `recover` revokes those again.
- **Rejected:** repeating the audit record of a revocation. It has only a name, which can belong to a new certificate by then.
- **Cost:** one table and one command. Without the bucket, `certificate revoke` takes effect and then reports an error.
- **Tests:** `TestInterruptedRecoveryKeepsItsReportAndAllExtendedAttributes`, `TestRecoveryNamesARevocationThatTheSurvivorLacks`, `TestRecoveryRepeatsARevocationThatTheSurvivorLacks`.
