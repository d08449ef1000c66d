# One `statement` command showed a credit without its debit

**Found by** a model testing the clients and connectors.

**How it showed.** With `--from` at the end of the order and a transfer during the run, about 10 accounts closed at position 1 and 1,990 at position 2.

**Cause.** The inclusive `to` cannot express an empty range, so the command dropped its pinned end. `--since` and `--until` were also resolved again for each account.

**Fix.** The command resolves all bounds to one range of positions with one query, and reads every account with that range. An empty range prints only its opening balance, twice.

**Test.** `statements_of_one_command_end_at_one_position_while_the_order_grows`.

**Cost.** One more query per command.
