# A node behind a slow link regained its lanes and stopped the order

**Found by** a model testing overload on processes.

**How it showed.** One of three lane nodes was limited to 0.5 MB/s under 24 MB/s of load. Nothing was applied for 5.7 s, although a pause of that node costs a tenth of a second.

**Cause.** The node transferred its lanes, but the vote carried the last entry and waited behind the appends. After 550 ms the node campaigned itself, and won with the longest log. Its followers did not find it late,
because with three nodes its own report set the fleet's lateness. In the simulator it also re-elected itself on outdated news, which deposed a working successor.

**Fix.** A transfer's vote overtakes appends that are later than an election. A suspect's current report does not count toward the fleet's lateness. A leader campaigns only once it has committed again.

**Test.** `leader_behind_a_slow_link_loses_its_lanes_once` and `successor_of_an_abandoned_lane_is_elected_without_the_leaders_long_backlog`. In 27 trials on processes, the longest gap was 0.59 s.

**Cost.** Entries that had not left such a node are dropped, and their clients resend. A re-election can start one commit later.
