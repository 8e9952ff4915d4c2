# Input that could not be parsed, or came from an object client, gave too much access

- **Found by** an independent tester (a model).
- **Symptom:** An upload with `file-permissions: 0o600` or `384` got its directory's `0644`. Two NFS exports in one
  value were merged, so each network got the other's options. An uploaded setuid program ran as root on NFS hosts. An
  error for a value out of range named no line of the configuration file.
- **Cause:** A malformed mode counted as absent. The export parser split at any white space. NFS showed all twelve bits.
  Ranges are checked after the file is applied.
- **Fix:** A mode may start with `0o`. Any other malformed one gives `0600`, or `0700` for a marker, and is logged. An
  export is refused if it has several lines, or a network between its options. NFS hides setuid and setgid of every file
  that has been imported. Each flag remembers its source, which prefixes an error that starts with its name.
- **Rejected:** Trusting the bits of an object that has a gateway's metadata. An object client can write any item.
- **Cost:** Over NFS, a setuid program stops working once it has come from the bucket, as after a recovery; a new copy
  works again. A decimal mode that is also valid octal, such as `420`, cannot be detected.
- **Tests:** `TestModeIsOctalOrPrivate`, `TestInvalidExportNamesItsCause`, `TestUploadedProgramHasNoSetuidBit`,
  `TestErrorOfALaterCheckNamesTheLineOfItsFlag`.
