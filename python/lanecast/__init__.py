"""The Lanecast client: `Client` blocks, and `AsyncClient` is for asyncio."""

from ._asyncio import AsyncClient, AsyncSubscription
from ._blocking import Client, Subscription
from .errors import (
    AuthenticationError,
    ClosedError,
    ConfigurationError,
    HistoryUnavailableError,
    InvalidRequestError,
    LanecastError,
    RestoredError,
    UnauthorizedError,
    UnavailableError,
)
from .models import (
    Balance,
    InterestRun,
    Lookup,
    LookupStatus,
    MultiTransfer,
    OpenAccounts,
    Operation,
    Outcome,
    Posting,
    SetLimit,
    SubmitStatus,
    Transaction,
    Transfer,
)

__all__ = [
    "AsyncClient",
    "AsyncSubscription",
    "AuthenticationError",
    "Balance",
    "Client",
    "ClosedError",
    "ConfigurationError",
    "HistoryUnavailableError",
    "InterestRun",
    "InvalidRequestError",
    "LanecastError",
    "Lookup",
    "LookupStatus",
    "MultiTransfer",
    "OpenAccounts",
    "Operation",
    "Outcome",
    "Posting",
    "RestoredError",
    "SetLimit",
    "SubmitStatus",
    "Subscription",
    "Transaction",
    "Transfer",
    "UnauthorizedError",
    "UnavailableError",
]
