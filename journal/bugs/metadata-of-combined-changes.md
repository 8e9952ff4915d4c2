# An edit and a rename in one export dropped the KMS key

- **Case:** objects/02. **Found by** the independent test of the object side.
- **Symptom:** after `sed -i draft; mv draft final`, or the reverse, within the export delay, `final` lacked the KMS key, tags and metadata of `draft`.
- **Cause:** an entry remembered one version to inherit from, and the second change overwrote it.
- **Fix:** it keeps up to 8 more, in the order in which separate exports would have applied them. The export skips those that the gateway may not read.
- **Cost:** a HEAD for each, only if a name changes twice before its export.
- **Test:** `TestChangesThatShareAnExportKeepTheKMSKeyAndTags`.
