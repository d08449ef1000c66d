# Payments above a CSV header were omitted with exit code 0

**Found by** a model testing the clients and connectors.

**How it showed.** A part without a header, concatenated with a complete file, lost its rows if they had a memo of two lines, another separator or column count, or a decimal amount. The header `Amount (€)` was also read as `amount`.

**Cause.** A line counted as a title unless it alone was a valid posting under the later header. Column names ignored every symbol.

**Fix.** A line with two integer cells under any separator, or with legs, refuses the file. So does a single word above a one-column list of IDs. Currency symbols are part of a name.

**Test.** `a_row_above_the_header_is_never_taken_for_a_title` and `a_currency_symbol_is_part_of_a_column_name`.

**Cost.** A title such as `Payments,2026,3` is refused, with its line number.

**Second attempt.** A model testing the fix found that an invalid `set_limit` row, an ID with a second column and the symbol `฿` still passed. The name of an operation
and two values now count as a row, and every symbol outside ASCII and general punctuation is part of a name.
