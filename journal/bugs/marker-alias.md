# A file name took over a directory on MinIO

- **Case:** programs/08. **Found by** the independent test of programs.
- **Symptom:** a user who created `payroll__XLDIR__` became the owner of the directory `payroll`.
- **Cause:** MinIO stores the final slash of a marker as that suffix, and does not escape it.
- **Fix:** the probe detects it, and such keys are neither read, written nor deleted. The same now holds on SeaweedFS for empty components and for directories named `*.versions`.
- **Cost:** such a file is a stuck key.
- **Tests:** `TestAliasReachesNoMarkerOnMinIO`, `TestKeysThatTheStoreWouldResolveAreRefused`.
