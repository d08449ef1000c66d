# A node that crashed whenever it led cost a failover every few seconds

- **Found by** a model, as a known issue of 0.2.0.
- **How it showed:** in the simulator, the node regained its lane 3 s after each restart.
- **Cause:** only the node's own process counted its relapses.
- **Fix:** its peers count each new process that follows a report with led lanes. From the fourth, they delay the return by the hold-offs of a degraded node.
  A count on its own disk would need a new format, and would not survive a restart with an empty one.
- **Test:** `node_that_crashes_whenever_it_leads_costs_few_interruptions`.
- **Cost:** after a repair, its lanes stay with other leaders for up to 5 minutes, and no status shows why. A peer that restarts forgets the count.
