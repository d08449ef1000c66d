"""The rules that a record must satisfy, each with the promise that it comes from."""

from enum import Enum
from typing import NamedTuple


class Rule(Enum):
    DURABILITY = "P1: an acknowledged transaction is at its position"
    DENSE_ORDER = "P2: the order has no gap"
    EQUAL_STATE = "P2: replicas, snapshots and the archive have equal hashes at a position"
    NO_DIVERGENCE = "P2: no replica halts or differs from a peer"
    AT_MOST_ONCE = "P3: an ID is in the order at most once"
    NODE_RECOVERY_TIME = "P4: delivery resumes within 2 s of the fault of one node"
    NO_MAJORITY = "P5: nothing new is acknowledged while a lane has no majority"
    PROMPT_REFUSAL = "P5: writes are refused while a lane has no majority"
    REAL_TIME_ORDER = "P6: a transaction follows all that was acknowledged before it"
    LOST_DISK = "P8: a member with a lost disk completes no majority"
    NO_COPY_VOTE = "P8: copies of data directories acknowledge nothing without a restore"
    REGION_RECOVERY_TIME = "P9: two regions deliver within 2 s of the loss of the third"
    ORDERED_STATUS = "Statuses: at most one attempt of an ID is `ordered`"
    CONFLICT_STATUS = "Statuses: `conflict` has the position of the ID with another payload"
    REFUSAL_STATUS = "Statuses: a refused attempt is never recorded"
    VALID_STATUS = "Statuses: a valid request gets a documented status other than `invalid`"
    KNOWN_ORIGIN = "Order: every transaction was submitted by its client"
    ID_EXPIRY = "Expiry: exactly the UUIDv7 IDs and dated IDs below the horizon are refused"
    DATE_POLICY = "Dates: a new ID needs one exactly after its bank has got the policy"
    HOLD_EXPIRY = "Holds: the cluster expires only reserved holds, and none stays open"
    ACTIVATION = "Upgrades: `finalize` activates each version once, while it runs"
    MONOTONIC_TIME = "Commit times: each position has one, and it never decreases"
    EQUAL_TIME = "Commit times: every subscription and lookup has the time that is in the order"
    ACCURATE_TIME = "Commit times: each is between the submission and the acknowledgement"
    STATEMENT_ENTRIES = "Statements: they have exactly the entries within their bounds"
    STATEMENT_BALANCE = "Statements: pages are contiguous, and have the balances at their ends"
    LEDGER_RESULT = "Ledger: each result equals that of a serial ledger"
    STABLE_RESULT = "Ledger: every attempt gets the result that is in the order"
    BALANCE_VALUE = "Balances: they include exactly the transactions below their position"
    READ_RECENCY = "Reads: they reach `min_position`, or all earlier acknowledgements"
    LOOK_UP_FINAL = "Lookups: `final` has the position and result of the ID"
    LOOK_UP_NOT_SEEN = "Lookups: a `not_seen` ID is unacknowledged, and not below `as_of`"
    LOOK_UP_PENDING = "Lookups: a `pending` ID has been submitted"
    SUBSCRIPTION = "P2, P7, history: a subscription has exactly the visible rows of its range"
    RESTORED_PREFIX = "Restores: the order below the epoch's first position is unchanged"
    RESUMPTION = "Restores: a subscription fails exactly if it starts above an unchanged position"
    PERMISSION = "Permissions: banks read only their own data, and auditors submit nothing"
    DENIAL = "Access: suspended or revoked credentials neither read nor write"
    COMPLETION = "P7, P8, operations: recoveries and operator procedures complete"
    COVERAGE = "Audit: the record has answers of every kind"
    BULK_RATE = "Audit: in most seconds, the bulk load is answered at 90% of its rate or more"


TIMING_RULES = (Rule.NODE_RECOVERY_TIME, Rule.PROMPT_REFUSAL, Rule.REGION_RECOVERY_TIME)


class Violation(NamedTuple):
    rule: Rule
    evidence: str
