//! The form in which the tails of clients up to release 0.3.0 get the movements of later operations.

use lanecast_protocol::ResultCode;

use crate::Operation;

/// Returns the transfer with the same legs and memo, if `payload` has moved money and such a client cannot decode it.
pub(crate) fn convert_to_transfer(payload: &[u8], result: ResultCode) -> Option<Vec<u8>> {
    let (operation, memo) =
        Operation::decode(payload).ok().filter(|_| result == ResultCode::SUCCESS)?;
    let transfer = match operation {
        Operation::Post { debit, credit, amount, .. }
        | Operation::MoveBalance { debit, credit, amount, .. } => {
            Operation::Transfer { debit, credit, amount }
        }
        Operation::PostExchange { legs, .. } => Operation::MultiTransfer { legs: legs.into() },
        _ => return None,
    };
    let mut converted = Vec::new();
    transfer.encode(memo, &mut converted);
    Some(converted)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, HoldId, Leg};

    #[test]
    fn only_posted_movements_of_later_operations_become_transfers() {
        let (debit, credit, amount, hold) = (AccountId(1), AccountId(2), 5, HoldId(9));
        let legs = [Leg { debit, credit, amount }, Leg { debit: credit, credit: debit, amount: 7 }];
        let transfer = Some(Operation::Transfer { debit, credit, amount });
        let encode_operation = |operation: Operation| {
            let mut payload = Vec::new();
            operation.encode(b"memo", &mut payload);
            payload
        };
        for (operation, expected) in [
            (Operation::Post { debit, credit, amount, hold }, transfer.clone()),
            (Operation::MoveBalance { debit, credit, amount, reason: "order".into() }, transfer),
            (
                Operation::PostExchange { hold, legs },
                Some(Operation::MultiTransfer { legs: legs.into() }),
            ),
            (Operation::Reserve { debit, credit, amount, hold, timeout_ms: 1 }, None),
        ] {
            let payload = encode_operation(operation);
            assert_eq!(
                convert_to_transfer(&payload, ResultCode::SUCCESS),
                expected.map(encode_operation)
            );
            assert_eq!(convert_to_transfer(&payload, ResultCode(1)), None);
        }
    }
}
