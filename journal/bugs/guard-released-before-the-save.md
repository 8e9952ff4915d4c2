# An edit lost its guard if the unlock preceded its save

- **Found by** the author of the client core, from reading. The test confirmed it.
- **Symptom:** a child edited under its parent's lock, and saved after the unlock. Open readers under that lock never saw that edit or a later one.
- **Cause:** a save listed only the locks that were held at that moment.
- **Fix:** an unlock records the current guards in each unsaved edit that began under it. A later change drops them.
- **Cost:** each unlock visits the host's handles that have unsaved changes.
- **Tests:** `TestGuards/edit_keeps_its_guard_if_the_unlock_precedes_the_save`, `TestGuards/later_change_ends_the_guard_of_a_released_lock`.
