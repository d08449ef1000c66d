# Open: a follower that is cut from its leader relays nothing

- **Found by** a model testing the core under partial partitions, on real processes.
- **How it shows:** a bank reaches one gateway, which reaches only one follower, which is cut from the leader. The third member forms a majority with either. The bank got no answer in 30 s, and the others waited at most 0.3 s.
- **Cause:** a follower [offers only a leader that answers it](bugs/lookups-stay-on-failed-relay.md), and a [relay](forward-relay.md) has one hop.
- **Not tried:** a second hop needs offers between members, and a reply path of two nodes in four messages. Moving the lane to the third member would serve this bank, but [such rules caused needless elections](bugs/cut-blocks-bank-outside-home-region.md).
- **Test:** `bank_is_served_through_a_follower_that_is_cut_from_its_leader`, an expected failure.
