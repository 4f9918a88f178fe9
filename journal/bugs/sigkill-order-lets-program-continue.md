# A program continued after SIGKILL had ended its step

- **Found by** a model testing the [fix for overlapping chains](overlapping-respawners-outlive-lease.md). A handler marked a truncated checkpoint as complete. No release had this cause.
- **Cause.** The probe of the 4,096 newest IDs preceded the scan. It killed a recent step at least 20 ms before an older program.
- **Fix.** The scan comes first, and its targets get SIGKILL parents first, in place of a map's random order.
- **Cost.** A respawning chain lasts one scan longer.
- **Test.** `TestLeaseRunTermination/SIGKILL_order` in test/e2e.
