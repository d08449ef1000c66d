# A pacs.008 paid another account than it named

- **Found by** a model testing the file interfaces.
- **Symptom.** A mistyped IBAN credited the bank's own account. A British sort code matched an Irish row. The map misread a quote after a space, a rounded account and a truncated last row. `--encoding` for the map garbled a UTF-8 message.
  Cover messages, copies and next-day transfers were settled, and returns in the same envelope skipped.
- **Cause.** Whatever was not read or not matched fell through to the next rule. The map had its own CSV reader.
- **Fix.** IBANs are checked. A member ID has its clearing system, and a row that matches only in part refuses the transfer. The map uses the postings' lines, cells and checks. The XML declaration selects the encoding.
  Settlement methods, copies, time requests and other messages that are not understood are refused, and a date must have begun in the command's time zone.
- **Tests.** `a_party_matches_only_its_complete_identifier`, `account_maps_are_read_as_saved_or_refused`, `the_declared_encoding_decides`, `each_defect_is_named`.
- **Cost.** Maps need `SYSTEM:MEMBER` rows for agents that name their clearing system.
