# A touch during a write hid the save from pollers

- **Found by** the independent test of the clients, as a lead.
- **Symptom:** other hosts saw one mtime with the old content and with the new.
- **Cause:** any time that a program had set stayed until the handle's next write.
- **Fix:** setting the current time no longer counts as a choice.
- **Cost:** none.
- **Test:** `TestSaveAfterATouchAdvancesTheModifyTime`.
