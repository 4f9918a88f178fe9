# A one-level listing of large directories never completed

- **Found by:** a model testing slow links.
- **Symptom:** `list --one-level` of 500 directories failed at any timeout.
- **Cause:** each directory needed a fetch, a page ended only by its size, and the timeout discarded the partial page.
- **Fix:** a page that has an entry ends in place of another fetch once half of the request's timeout has passed. That covers every kind of listing.
- **Cost:** a slow listing has more pages.
- **Tests:** `TestSlowListingEndsItsPagesBeforeTheTimeout`.
