# A statement from a kept position was refused because of an earlier `since`

- **Found by** a model testing the clients, after `statement_limit_mib` had removed that time.
- **Cause.** The search for the time failed in the missing range, although `from` was the stricter bound.
- **Fix.** That failure is ignored if the range ends at or before `from`.
- **Test.** `time_in_a_missing_range_does_not_refuse_a_later_position`.
