# A clock skew gave files the wrong permissions after a marker PUT

- **Found by** an independent tester (a model).
- **Symptom:** With gateways 5 s behind the store, a key that followed a restriction of its directory stayed `0644`.
  With gateways 20 s ahead, an earlier file got the new owner.
- **Cause:** The correction compared the store's time of the marker with the gateways' times of the entries.
- **Fix:** The importer converts the marker's time with the offset between its clock and the store's `Date` header.
- **Cost:** That header has whole seconds. With a skew, files from up to 1 s earlier are ambiguous and get the narrower
  permissions. A skew below 1 s can go unnoticed.
- **Tests:** `TestStoreTimeIsConvertedToTheGatewaysClock`.
