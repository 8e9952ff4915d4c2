# A prefix's marker with over 1,000 versions made the root unlistable

- **Case:** connectors/12. **Found by** the independent test of the connectors.
- **Symptom:** `readdir` of the root failed after 60 s, while the gateway requested one page without end.
- **Cause:** the page ended inside the marker of `--prefix`, whose relative key is empty. An empty marker restarts a listing.
- **Fix:** the client continues such a page itself, after that key. A listing of versions or uploads whose marker does not advance now fails.
- **Cost:** one more request for such a page.
- **Tests:** `TestRootListsWhenItsMarkerHasManyVersions`.
