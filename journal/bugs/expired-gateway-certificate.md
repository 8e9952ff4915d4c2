# `status` advised to start a gateway whose certificate had expired

- **Case:** a lead of the independent test of the core.
- **Symptom:** the gateway ran, and `status` said only that it did not answer.
- **Cause:** the overview dropped the error of the connection.
- **Fix:** a refusal for the validity period is a problem with that error, and has its own action.
- **Cost:** none.
- **Test:** `TestStatusNamesTheExpiredCertificateOfAGateway`.
