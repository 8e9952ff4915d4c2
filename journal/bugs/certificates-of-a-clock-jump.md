# A clock jump gave every machine a certificate that was not yet valid

- **Cases:** core/03, core/06. **Found by** the last independent test of the core.
- **Symptom:** the clock of the system shard's leader was 250 days ahead for 20 s. All gateways and mounts renewed their certificates, and no new connection worked for 249 days.
  A gateway whose clock was 2 days behind refused the certificates of new hosts, and kept its shards.
- **Cause:** that clock decides whether a renewal is due, and a certificate began 24 hours before its reading.
- **Fix:** every certificate and authority begins on 1 January 1970. The validity, which was derived from the two dates, is now a parameter of the identity URI.
- **Rejected:** a comparison with the clocks of the peers or the store. It fails for a single gateway without its bucket, and for a time source that misleads all machines.
  A renewal of each certificate that ends too late would let a clock that is behind issue expired ones.
- **Cost:** a certificate that is issued during a jump lasts longer by that distance. Revocation covers it.
- **Not covered:** a forced renewal or a rotation while that clock is behind by more than the validity. Certificates of earlier releases keep their start until their renewal.
- **Tests:** `TestCertificatesOfAClockJumpAreValidAfterIt`. `TestClockOutsideCertificateValidityIsRecognized` now sets its clock to 1969, since 48 hours ago is within the validity.
