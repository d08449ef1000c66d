# Lookups of lost results blocked later ones

- **Found by** a model reading the code. It has not been reproduced on processes.
- **How it showed:** in a unit test, a lookup behind 65,536 unanswered ones was never repeated, so its retry would get no result.
- **Cause:** a gateway repeated only its lowest positions, and kept those that no replica has for good. At 1,048,576 it accepted no further lookup.
- **Fix:** each repeat continues where the last one ended, and the fallback replica changes once per pass. At the limit, the lowest position is dropped instead of the new one.
- **Test:** `unanswered_lookups_do_not_block_later_ones`.
