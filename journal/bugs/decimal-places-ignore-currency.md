# `--decimal-places 2` paid 100 times the amount in JPY

- **Found by** a model testing the files.
- **How it showed:** a file with `12.50` between EUR accounts and `5000` between JPY accounts moved 500,000 yen.
- **Cause:** one exponent scaled every amount, and a transfer states no currency.
- **Fix:** `submit` reads the currencies from the ledger and from the input's own openings, and refuses a row whose ISO 4217 exponent differs. Scaling each row by its own exponent was rejected: the same file would then have other payloads than in release 0.4.0, and the ledger may keep a currency in other units.
- **Test:** `an_amount_is_not_scaled_by_the_decimal_places_of_another_currency` and `the_currency_of_an_opening_applies_to_its_limit_and_to_later_rows`.
- **Cost:** one more pass over a file, and the flag needs a running replica. 200,000 rows on 30,000 accounts took 1.15 to 1.48 s with it and 0.64 to 0.80 s without, in a development build on 3 shared CPUs.
