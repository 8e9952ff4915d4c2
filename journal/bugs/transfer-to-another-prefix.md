# A transfer to a wider or narrower prefix opened a private tree

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** after `ownership transfer` from `west/` to the whole bucket, or back, a `0700` root was `0755`, a `0600` upload was `0644`, and a revoked administrator was accepted. The command exited with 0.
- **Cause:** the root's permissions, the permission records and the revocations are below the former cluster's prefix, and the new one reads only its own.
- **Fix:** the transfer is refused unless the prefixes are equal. The error names what would be lost, and `--accept-permission-loss` overrides it.
- **Rejected:** carrying the records over. Their keys hash the key relative to the prefix, so that needs a listing of every object. Refusing only if records exist needs a listing outside the cluster's prefix, which its policy can deny. Neither was built.
- **Cost:** a deliberate change of the prefix needs the flag, and still loses those permissions.
- **Test:** `TestTransferToAWiderOrNarrowerPrefixIsRefused`.
