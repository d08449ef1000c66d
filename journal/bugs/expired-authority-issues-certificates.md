# An expired authority issued certificates that had already expired

- **Found by** a model testing the limits of validity periods.
- **Symptom.** `certificate rotate` exited with 0, and replaced credentials with ones that no node accepts.
- **Cause.** A certificate ends no later than its authority, and nothing compared that end with the present.
- **Fix.** Every issuing command refuses before it writes, and names the steps that replace the authority.
- **Test.** `expired_authority_issues_nothing_and_can_be_replaced` in `transport`.
- **Cost.** None.
