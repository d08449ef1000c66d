# Ordinary pacs.008 files were refused, and a bad date exhausted the memory

- **Found by** a model testing the file interfaces.
- **Symptom.** Bulk files, version 01, declared encodings, branch BICs and `1000.00` JPY got `FF01`. Any text after `IntrBkSttlmDt` was copied into every memo.
- **Cause.** The reader required one root name and namespace, matched a BIC only whole, and never examined the date's suffix.
- **Fix.** The namespace is that of `GrpHdr`. A bank's row covers its branches. Trailing zeros are accepted unless they may be thousands. A date ends with nothing or a time zone, and a file is refused by its size before it is read.
- **Tests.** `equivalent_documents_give_equal_transfers`, `a_party_matches_only_its_complete_identifier`, `each_defect_is_named`.
