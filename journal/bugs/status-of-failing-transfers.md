# `status` said healthy while reads failed or imports were blocked

- **Cases:** status/01, status/02. **Found by** the independent test of the status reports.
- **Symptom:** "Hosts can read" while the store denied every GetObject, and "In sync: yes" with imports 30 s behind.
- **Cause:** neither failed downloads nor the age of pending imports were inputs.
- **Fix:** each gateway reports failing downloads and uploads. An import that has waited for 15 s is a problem, and makes "In sync" no. The figure "import lag" still describes the feed.
- **Not covered:** denied reads of only some keys, which look like unreadable objects.
- **Cost:** two fields in the status.
- **Tests:** `TestStatusReportsFailingDownloads`, `TestStatusReportsLateImports`.
