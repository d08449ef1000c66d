# `lookup` and `export` exited with 0 when their reader ended early

**Found by** a model testing the clients and connectors.

**How it showed.** `lookup | head` printed `not_seen` and exited with 0. An export to a FIFO delivered 11 of 10,002 lines and exited with 0.

**Cause.** Both treated a broken pipe as success, which suits only output without a defined end.

**Fix.** They exit with 2.

**Test.** `export_fails_if_its_output_is_closed`.
