//! Submits versions of transfers to a model of the order, one after the other and in random interleavings.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use lanecast_iso20022::*;
use lanecast_ledger::{AccountId, BusinessDate, Leg, Marker, Operation, Rejection};
use lanecast_postings::Posting;
use lanecast_protocol::{IdStatus, Position, ResultCode, SubmitStatus};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const ACCOUNTS: &str =
    "identifier,account,currency\nAAAADEFF,10,EUR\nBBBBFRPP,20,EUR\nCCCCITMM,30,EUR\n";

/// Reads a message with one transfer, or with those that ` + ` separates. Each word of `version` is a letter and a value: `I`, `T` and `U` for
/// references, `M` for `MsgId` (verbatim if it has a hyphen),
/// `D` for the settlement date in days from 2026-01-01, `A` for the amount, `S` for the
/// ultimate creditor, `B` for another creditor agent, and `C` for the account that the map gives the usual one.
fn read_version(version: &str, has_dated_ids: bool) -> Message {
    let find_value = |letter| find_word_value(version, letter);
    let first_date: BusinessDate = "2026-01-01".parse().unwrap();
    let text = format!(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf><GrpHdr>\
         <MsgId>{}</MsgId><NbOfTxs>{}</NbOfTxs><IntrBkSttlmDt>{}</IntrBkSttlmDt></GrpHdr>{}\
         </FIToFICstmrCdtTrf></Document>",
        match find_value('M').unwrap_or("1") {
            text if text.contains('-') => text.to_owned(),
            number => format!("file-{number}"),
        },
        version.split(" + ").count(),
        BusinessDate(first_date.0 + find_value('D').map_or(0, |days| days.parse().unwrap())),
        String::from_iter(version.split(" + ").map(format_transfer)),
    );
    let accounts = ACCOUNTS.replace("20", find_value('C').unwrap_or("20"));
    let map = AccountMap::read_csv(accounts.as_bytes(), &Default::default()).unwrap();
    let today = BusinessDate(first_date.0 + 400);
    let options = ReadOptions { map: &map, encoding: None, file_bytes: None, today, has_dated_ids };
    let message = Message::read_xml(text.as_bytes(), options).unwrap();
    assert_eq!(message.list_errors().next(), None);
    message
}

fn find_word_value(version: &str, letter: char) -> Option<&str> {
    version.split(' ').find_map(|word| word.strip_prefix(letter))
}

fn format_transfer(version: &str) -> String {
    let find_value = |letter| find_word_value(version, letter);
    let format_element =
        |name, value: Option<String>| value.map(|value| format!("<{name}>{value}</{name}>"));
    let references = [
        format_element("InstrId", find_value('I').map(|value| format!("instruction-{value}"))),
        format_element("TxId", find_value('T').map(|value| format!("pay-{value}"))),
        format_element(
            "UETR",
            find_value('U').map(|value| format!("3f2b8c1e-5a47-4d09-9b6e-{value:0>12}")),
        ),
    ];
    format!(
        "<CdtTrfTxInf><PmtId>{}</PmtId><IntrBkSttlmAmt Ccy=\"EUR\">{}</IntrBkSttlmAmt>\
         <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>\
         <CdtrAgt><FinInstnId><BICFI>{}</BICFI></FinInstnId></CdtrAgt><UltmtCdtr><Nm>Shop {}</Nm></UltmtCdtr>\
         </CdtTrfTxInf>",
        String::from_iter(references.into_iter().flatten()),
        find_value('A').unwrap_or("1"),
        find_value('B').map_or("BBBBFRPP", |_| "CCCCITMM"),
        find_value('S').unwrap_or("1"),
    )
}

#[derive(Default)]
struct ModelOrder {
    postings: RefCell<Vec<Posting>>,
    /// The payloads below this position are discarded.
    history_start: Position,
    /// Whether this release has created the cluster.
    is_new_cluster: bool,
}

/// Lets the scheduler run another submitter, or drop this one.
async fn yield_once() {
    let mut has_yielded = false;
    poll_fn(
        |_| if std::mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending },
    )
    .await
}

fn is_transfer(posting: &Posting) -> bool {
    matches!(Operation::decode(&posting.payload), Ok((Operation::Transfer { .. }, _)))
}

impl ModelOrder {
    fn find_position(&self, id: &[u8]) -> Option<usize> {
        self.postings.borrow().iter().position(|posting| posting.id == id)
    }

    fn submit_posting(&self, posting: Posting) -> SubmitStatus {
        let (index, mut postings) = (self.find_position(&posting.id), self.postings.borrow_mut());
        let position = Position(index.unwrap_or(postings.len()) as u64);
        match index {
            Some(index) if postings[index] == posting => SubmitStatus::Duplicate(position),
            Some(_) => SubmitStatus::Conflict(position),
            None => {
                postings.push(posting);
                SubmitStatus::Ordered(position)
            }
        }
    }

    fn cancel_id(&self, id: &str) {
        let mut payload = Vec::new();
        Operation::Cancel {}.encode(&[], &mut payload);
        self.submit_posting(Posting { id: id.into(), payload });
    }

    fn has_marker(&self, marker: Marker, reference: &str) -> bool {
        self.find_position(&marker.build_id(reference.as_bytes())).is_some()
    }

    fn list_payments(&self) -> Vec<Posting> {
        self.postings.borrow().iter().filter(|posting| is_transfer(posting)).cloned().collect()
    }

    /// Does what `lanecast submit` does, for the transfer with the index of the word `X`, or else the first, and returns
    /// the `TxSts`.
    async fn submit_version(&self, version: &str, has_dated_ids: bool) -> &'static str {
        let (message, mut order) = (read_version(version, has_dated_ids), self);
        let index = find_word_value(version, 'X').map_or(0, |index| index.parse().unwrap());
        let transfer = &message.transfers[index];
        for mode in [ResolutionMode::Claim, ResolutionMode::Finalize] {
            match resolve_transfers(&mut order, &message, &[transfer], mode)
                .await
                .unwrap()
                .remove(0)
                .unwrap()
            {
                Resolution::Decided(outcome) | Resolution::Cancelled(outcome) => {
                    return outcome.get_status_code();
                }
                Resolution::Open { id, .. } => {
                    assert_eq!(mode, ResolutionMode::Claim);
                    yield_once().await;
                    if self.submit_posting(transfer.build_posting(id).unwrap()).is_acknowledged() {
                        return "ACSC";
                    }
                }
            }
        }
        unreachable!("a conflict is decided")
    }

    /// Runs one step. With the word `old`, it submits as release 0.4.0 does; `ids_and_payloads_are_stable` has
    /// that release's bytes.
    fn run_step(&self, version: &str, has_dated_ids: bool) -> &'static str {
        if version.contains("old") {
            let transfer = &read_version(version, has_dated_ids).transfers[0];
            let posting =
                transfer.build_posting(transfer.build_id(has_dated_ids).unwrap()).unwrap();
            return if self.submit_posting(posting).is_acknowledged() { "ACSC" } else { "RJCT" };
        }
        let mut submission = self.submit_version(version, has_dated_ids).boxed_local();
        std::iter::repeat_with(|| submission.as_mut().now_or_never()).flatten().next().unwrap()
    }

    /// Each of `steps` is a version and its expected status. Each is submitted twice.
    fn check_steps(&self, steps: &str, has_dated_ids: bool, payment_count: usize) {
        for step in steps.split(", ").chain(steps.split(", ")) {
            let (version, expected) = step.rsplit_once(' ').unwrap();
            assert_eq!(self.run_step(version, has_dated_ids), expected, "{step} of {steps}");
        }
        assert_eq!(self.list_payments().len(), payment_count, "payment_count of {steps}");
    }
}

impl Order for &ModelOrder {
    async fn submit_postings(
        &mut self,
        postings: Vec<(u64, Posting)>,
    ) -> Result<Vec<SubmitStatus>, String> {
        yield_once().await;
        Ok(postings.into_iter().map(|(_, posting)| self.submit_posting(posting)).collect())
    }

    async fn look_up_ids(&mut self, ids: &[Vec<u8>]) -> Result<Vec<IdStatus>, String> {
        yield_once().await;
        let build_status = |id: &Vec<u8>| match self.find_position(id) {
            Some(index) => {
                let is_posted = is_transfer(&self.postings.borrow()[index]);
                let result =
                    Some(if is_posted { ResultCode::SUCCESS } else { Rejection::Cancelled.into() });
                IdStatus::Final { position: Position(index as u64), result, time: None }
            }
            None => IdStatus::NotSeen { as_of: Position(self.postings.borrow().len() as u64) },
        };
        Ok(ids.iter().map(build_status).collect())
    }

    async fn read_payloads(
        &mut self,
        positions: &BTreeSet<Position>,
    ) -> Result<BTreeMap<Position, Vec<u8>>, String> {
        let read_payload = |&position: &Position| {
            (position, self.postings.borrow()[position.0 as usize].payload.clone())
        };
        Ok(positions.range(self.history_start..).map(read_payload).collect())
    }

    fn predates_claims(&self) -> bool {
        !self.is_new_cluster
    }

    async fn list_posted_transfers(
        &mut self,
        legs: &BTreeSet<LegKey>,
        _: BusinessDate,
    ) -> Result<Vec<PostedTransfer>, String> {
        yield_once().await;
        let postings = self.postings.borrow();
        let transfers = (0..).map(Position).zip(&*postings).filter_map(|(position, posting)| {
            let (Operation::Transfer { debit, credit, amount }, _) =
                Operation::decode(&posting.payload).ok()?
            else {
                return None;
            };
            legs.contains(&(debit, credit, amount)).then(|| PostedTransfer {
                position,
                id: posting.id.clone(),
                leg: Leg { debit, credit, amount },
            })
        });
        Ok(transfers.collect())
    }
}

#[test]
fn a_resend_is_settled_and_not_paid_again() {
    for steps in [
        "T1 ACSC, T1 U1 ACSC, U1 ACSC, T2 U1 ACSC, T2 ACSC",
        "T1 U1 ACSC, T1 ACSC, T1 U2 ACSC, U2 M2 ACSC",
        "U1 ACSC, T1 U1 ACSC, T1 ACSC",
        "I1 ACSC, I1 U1 ACSC, I1 U2 ACSC, I1 T1 ACSC",
        "I1 T1 ACSC, I1 U1 ACSC, I1 ACSC",
        "T1 ACSC, T1 M2 ACSC, T1 D1 ACSC, T1 C21 ACSC",
        "U1 ACSC, U1 M2 D1 C21 ACSC",
    ] {
        ModelOrder::default().check_steps(steps, false, 1);
    }
    ModelOrder::default().check_steps(
        "T1 U1 ACSC, T1 U1 D1 ACSC, T1 D1 ACSC, U1 M2 D399 ACSC",
        true,
        1,
    );
    ModelOrder::default().check_steps("U1 D399 ACSC, U1 D40 ACSC", true, 1);
}

#[test]
fn another_payment_is_paid_or_refused_but_never_shares_a_settlement() {
    for (steps, payment_count) in [
        ("I1 ACSC, I1 M2 S2 RJCT", 1),
        ("I1 ACSC, I1 M2 PDNG", 1),
        ("T1 ACSC, T1 M2 S2 PDNG, T1 M2 B1 PDNG, T1 M2 D1 S2 RJCT, T1 A2 RJCT, T1 U1 A2 RJCT", 1),
        ("T1 U1 ACSC, U1 A2 RJCT, U1 S2 PDNG", 1),
        ("U1 ACSC, T1 U1 ACSC, T1 M2 S2 PDNG", 1),
        ("old T1 ACSC, T1 ACSC, T1 M2 S2 PDNG", 1),
        ("T1 ACSC, T1 M2 D30 PDNG", 1),
        ("T1 U1 ACSC, T1 U2 M2 PDNG", 1),
        ("I1 T1 ACSC, I1 T2 ACSC", 2),
        ("T1 U1 ACSC, T1 U2 M2 D9 A2 ACSC, T1 U3 M2 D9 A2 ACSC, T1 M2 D9 A2 ACSC", 2),
        ("T1 ACSC, T1 U2 M2 D9 A2 ACSC, T1 M2 D9 A2 ACSC, T1 M3 D9 A3 RJCT", 2),
        ("I1 U1 ACSC, I1 U2 M2 ACSC, U3 ACSC", 3),
    ] {
        ModelOrder::default().check_steps(steps, false, payment_count);
    }
    ModelOrder::default().check_steps("T1 ACSC, T1 M2 D1 ACSC, T1 D2 A2 ACSC", true, 3);
}

#[test]
fn a_reused_tx_id_connects_the_same_versions_as_on_its_first_day() {
    for resend in ["T1 U3 M2 D9 A3", "T1 M2 D9 A3", "T1 U3 M3 D9 A3", "T1 U3 M2 D10 A3"] {
        for first_use in ["T1 U1", "T9 U1"] {
            let steps = format!("{first_use} ACSC, T1 U2 M2 D9 A2 ACSC, {resend} RJCT");
            ModelOrder::default().check_steps(&steps, false, 2);
        }
    }
    let steps = "T1 U1 ACSC, T1 U2 M2 D9 A2 ACSC, T1 U3 M3 D10 A3 ACSC";
    ModelOrder::default().check_steps(steps, false, 3);
    for seed in 0..500 {
        let order = ModelOrder::default();
        order.check_steps("T1 U1 ACSC", false, 1);
        let mut statuses = submit_concurrently(&order, ["T1 U2 M2 D9 A2", "T1 U3 M2 D9 A3"], seed);
        statuses.sort_unstable();
        assert_eq!((statuses, order.list_payments().len()), (vec!["ACSC", "RJCT"], 2), "{seed}");
    }
}

#[test]
fn a_cancelled_tx_id_stops_its_next_use_and_keeps_the_earlier_one() {
    let order = ModelOrder::default();
    order.check_steps("T1 U1 ACSC", false, 1);
    order.cancel_id("pay-1");
    order.check_steps("T1 U2 M2 D9 A2 RJCT, U2 M2 D9 A2 RJCT, T1 U1 ACSC", false, 1);
    assert!(order.has_marker(Marker::Description, "pay-1"));
}

#[test]
fn a_uetr_that_was_cancelled_in_another_letter_case_is_never_paid() {
    for (id, steps) in [
        ("3F2B8C1E-5A47-4D09-9B6E-0000000000AB", "Uab RJCT, UAB RJCT"),
        ("3f2b8c1e-5a47-4d09-9b6e-0000000000aB", "UaB RJCT, Uab RJCT"),
    ] {
        let order = ModelOrder::default();
        order.cancel_id(id);
        order.check_steps(steps, false, 0);
        assert!(order.has_marker(Marker::Release, id), "{steps}");
    }
}

#[test]
fn a_dated_message_that_is_resent_with_another_date_is_not_paid_again() {
    for steps in [
        "T1 ACSC, T1 D1 PDNG, T1 U1 D28 PDNG",
        "T1 D40 ACSC, T1 D12 PDNG",
        "I1 U1 ACSC, I1 U2 D1 PDNG, I1 U2 PDNG",
        "T1 U1 ACSC, T1 U2 D1 PDNG, T1 U2 M2 D1 PDNG",
        "I1 T1 ACSC, I1 U2 D2 PDNG, U2 D2 PDNG",
        "T1 ACSC, T1 M2 ACSC, T1 U3 M2 D2 PDNG",
        "I1 D9 ACSC, I1 PDNG",
        "I1 T1 U1 ACSC, I1 U2 D1 PDNG, T1 U3 D2 PDNG",
        "T1 Mpay-1 ACSC, T1 Mpay-1 D1 PDNG",
        "I1 U1 Minstruction-1 ACSC, I1 U2 Minstruction-1 D1 PDNG",
    ] {
        ModelOrder::default().check_steps(steps, true, 1);
    }
    ModelOrder::default().check_steps("I1 T1 ACSC, I1 T2 D1 ACSC", true, 2);
    let order = ModelOrder { history_start: Position(u64::MAX), ..ModelOrder::default() };
    order.check_steps("I1 T1 U1 ACSC, I1 T1 U2 D1 A2 ACSC, I1 T1 U3 D2 PDNG", true, 2);
}

#[test]
fn an_interrupted_dated_message_or_its_resend_is_paid() {
    for [first, resend] in [["I1 T1 U1", "I1 T1 U2 D1"], ["T1", "T1 D1"], ["T1", "T1 D1 S2"]] {
        for poll_count in 0..30 {
            let order = ModelOrder::default();
            let mut submission = order.submit_version(first, true).boxed_local();
            (0..poll_count).find_map(|_| submission.as_mut().now_or_never());
            for _ in 0..2 {
                let mut statuses = [resend, first].map(|version| order.run_step(version, true));
                statuses.sort_unstable();
                let actual = (statuses, order.list_payments().len());
                assert_eq!(actual, (["ACSC", "PDNG"], 1), "{resend} poll_count={poll_count}");
            }
        }
    }
}

/// Open bug: the claim of `U2` describes the pending version, and has only a digest of its `InstrId`.
#[test]
#[should_panic(expected = "U2 PDNG")]
fn a_pending_resend_that_drops_its_instruction_id_is_not_paid() {
    ModelOrder::default().check_steps("I1 M2 ACSC, I1 U2 PDNG, U2 PDNG", false, 1);
}

/// One of the equal transfers is cancelled, so the two have different statuses.
#[test]
fn a_resend_gets_no_status_of_an_equal_transfer_of_its_message() {
    for (cancelled, [first, second]) in [(1, ["RJCT", "ACSC"]), (2, ["ACSC", "RJCT"])] {
        let order = ModelOrder::default();
        order.cancel_id(&format!("3f2b8c1e-5a47-4d09-9b6e-00000000000{cancelled}"));
        let steps = format!(
            "I1 U1 + I1 U2 {first}, I1 U1 + I1 U2 X1 {second}, I1 U2 {second}, I1 U2 + I1 U1 {second}, \
             I1 U2 + I1 U1 X1 {first}, I1 U3 PDNG, I1 U4 + I1 U5 {first}, I1 U4 + I1 U5 X1 {second}"
        );
        order.check_steps(&steps, false, 1);
    }
    ModelOrder::default().check_steps("I1 U2 ACSC, I1 U1 + I1 U2 PDNG", false, 1);
}

#[test]
fn a_transfer_that_the_previous_release_settled_stays_settled() {
    for (steps, payment_count) in [
        ("old T1 ACSC, T1 ACSC, T1 U1 ACSC, U1 ACSC", 1),
        ("old T1 ACSC, T1 U1 ACSC, T1 ACSC", 1),
        ("old T1 U1 ACSC, T1 U1 ACSC, T1 ACSC, T1 U2 ACSC", 1),
        ("old U1 ACSC, U1 D1 ACSC, U1 B1 PDNG", 1),
        ("old T1 ACSC, T1 M2 D30 PDNG, T1 ACSC", 1),
        ("old I1 ACSC, I1 U1 D1 PDNG", 1),
        ("old T1 ACSC, T1 A2 RJCT, T1 ACSC, T1 U1 ACSC, T1 B1 PDNG", 1),
        ("old I1 ACSC, I1 U1 PDNG, I1 U2 A2 ACSC", 2),
        ("old T1 U1 ACSC, old T1 U2 A2 ACSC, T1 U1 ACSC, T1 U2 A2 ACSC", 2),
        ("T1 U1 ACSC, old T1 U1 ACSC", 1),
    ] {
        ModelOrder::default().check_steps(steps, false, payment_count);
    }
    ModelOrder::default().check_steps("old U1 ACSC, U1 D7 ACSC, U1 ACSC", true, 1);
    let steps = "old T1 U1 ACSC, T1 U1 D1 ACSC, T1 U2 D1 ACSC, T1 D1 ACSC";
    ModelOrder::default().check_steps(steps, true, 1);
}

#[test]
fn a_resend_without_the_uetr_under_which_the_previous_release_paid_is_not_paid_again() {
    // A resend is pending until the first message is submitted again, and is then settled.
    for (original, resends) in [
        ("T1 U1", "T1 PDNG"),
        ("T1 U1", "T1 U2 PDNG"),
        ("I1 U1", "I1 PDNG, I1 U2 PDNG"),
        ("I1 T1", "I1 U1 PDNG"),
    ] {
        let order = ModelOrder::default();
        order.check_steps(&format!("old {original} ACSC, {resends}"), false, 1);
        let resends = resends.replace("PDNG", "ACSC");
        order.check_steps(&format!("{original} ACSC, {resends}"), false, 1);
    }
    for (steps, payment_count) in
        [("old T1 U1 ACSC, T2 U2 A2 ACSC, T3 U3 D1 ACSC, U4 ACSC", 4), ("old T1 ACSC, T2 ACSC", 2)]
    {
        ModelOrder::default().check_steps(steps, false, payment_count);
    }
    // The first message, when it is submitted again, shows that an equal transfer is another payment.
    let order = ModelOrder::default();
    order.check_steps("old T1 U1 ACSC, T2 U2 PDNG", false, 1);
    order.check_steps("T1 U1 ACSC, T2 U2 ACSC", false, 2);
    ModelOrder::default().check_steps("old T1 U1 ACSC, T1 PDNG", true, 1);
    let order = ModelOrder::default();
    order.cancel_id("pay-1");
    order.check_steps("old T1 U1 ACSC, T1 PDNG", false, 1);
}

#[test]
fn a_pending_resend_does_not_hide_the_payment_of_the_previous_release() {
    for resend in ["T1", "T1 U2"] {
        let order = ModelOrder::default();
        order.check_steps(&format!("old T1 U1 ACSC, {resend} PDNG"), false, 1);
        order.check_steps("T1 U1 ACSC, T1 D1 ACSC, T1 C21 PDNG, T1 U2 ACSC, U2 ACSC", false, 1);
    }
}

#[test]
fn a_cancellation_finds_the_references_of_a_pending_resend() {
    let order = ModelOrder::default();
    order.check_steps("old T1 U1 ACSC, T1 PDNG", false, 1);
    assert!(order.has_marker(Marker::Claims, "") && order.has_marker(Marker::Description, "pay-1"));
}

#[test]
fn a_payment_of_the_previous_release_after_the_first_claim_is_not_paid_again() {
    ModelOrder::default().check_steps("T9 U9 A9 ACSC, old T1 U1 ACSC, T1 PDNG", false, 2);
}

/// Open bug: only the statements show such a payment, and no command reads them on this cluster.
#[test]
#[should_panic(expected = "T1 PDNG")]
fn a_payment_of_the_previous_release_on_a_new_cluster_is_not_paid_again() {
    let order = ModelOrder { is_new_cluster: true, ..ModelOrder::default() };
    order.check_steps("old T1 U1 ACSC, T1 PDNG", false, 1);
}

#[test]
fn a_resend_with_fewer_references_does_not_hide_the_others() {
    for steps in [
        "old T1 U1 ACSC, U1 ACSC, T1 PDNG, T1 U2 PDNG",
        "old I1 U1 ACSC, U1 ACSC, I1 PDNG, I1 U2 PDNG",
        "old I1 T1 ACSC, T1 ACSC, I1 M2 PDNG",
        "old I1 T1 U1 ACSC, I1 T1 U1 M2 ACSC, I1 U2 PDNG",
        "old T1 U1 ACSC, T2 U1 A2 RJCT, T1 PDNG",
    ] {
        ModelOrder::default().check_steps(steps, false, 1);
    }
}

#[test]
fn a_repeated_file_shows_that_another_instruction_id_is_another_payment() {
    ModelOrder::default().check_steps("old I1 ACSC, I1 ACSC, I2 M2 ACSC", false, 2);
    ModelOrder::default().check_steps(
        "old I1 U1 ACSC, I1 U1 ACSC, I2 M2 ACSC, I1 M3 PDNG",
        false,
        2,
    );
}

#[test]
fn a_resend_with_a_reused_instruction_id_is_not_rejected() {
    for (steps, payment_count) in [
        ("I1 U1 ACSC, I1 ACSC, I1 U2 M2 A3 ACSC, I1 M2 A3 ACSC", 2),
        ("I1 U1 ACSC, I1 M3 PDNG, I1 U2 M2 A3 ACSC, I1 M4 A3 PDNG", 2),
        ("I1 ACSC, I1 U2 M2 A3 ACSC, I1 M2 A3 ACSC, I1 M3 A3 PDNG", 2),
        ("old I1 ACSC, I1 U2 M2 A3 ACSC, I1 M3 A3 PDNG, I1 ACSC", 2),
    ] {
        ModelOrder::default().check_steps(steps, false, payment_count);
    }
}

#[test]
fn a_pending_transfer_is_paid_with_the_advised_references() {
    let order = ModelOrder::default();
    order.check_steps("I1 U1 ACSC, I1 M2 A2 PDNG", false, 1);
    order.check_steps("I1 T2 U2 M2 A2 ACSC, I1 M2 A2 ACSC, I1 T2 U2 M3 A2 ACSC", false, 2);
}

#[test]
fn a_message_id_that_is_a_cancelled_reference_is_released() {
    for (id, steps) in
        [("pay-1", "T1 U1 Mpay-1 RJCT"), ("instruction-1", "I1 U1 Minstruction-1 RJCT")]
    {
        let order = ModelOrder::default();
        order.cancel_id(id);
        order.check_steps(steps, false, 0);
        assert!(order.has_marker(Marker::Release, id), "{steps}");
        assert!(!order.has_marker(Marker::Description, id), "{steps}");
    }
}

/// Open bug: that release recorded no `TxId` beside a `UETR`, so this order equals that of a recurring payment.
#[test]
#[should_panic(expected = "T1 D1 PDNG")]
fn a_resend_without_the_uetr_and_date_of_the_previous_release_is_not_paid_again() {
    ModelOrder::default().check_steps("old T1 U1 ACSC, T1 D1 PDNG", false, 1);
}

#[test]
fn a_resend_that_keeps_only_its_instruction_id_is_not_paid_again() {
    ModelOrder::default().check_steps("I1 U1 ACSC, I1 M2 PDNG", false, 1);
    ModelOrder::default().check_steps("I1 T1 A2 ACSC, I1 T2 M2 ACSC, I1 M3 D1 PDNG", false, 2);
    ModelOrder::default().check_steps("I1 ACSC, I1 U1 M2 A2 ACSC, I2 U2 M2 ACSC", false, 3);
}

#[test]
fn a_cancellation_finds_the_instruction_id_of_a_settled_transfer() {
    let order = ModelOrder::default();
    order.check_steps("I1 U1 ACSC", false, 1);
    assert!(order.has_marker(Marker::Claims, ""));
    assert!(order.has_marker(Marker::Instruction, "instruction-1"));
    assert!(order.has_marker(Marker::Description, "file-1"));
    // Only `--exact-ids` can cancel it now, which means another payment.
    order.cancel_id("instruction-1");
    order.check_steps("I1 U1 ACSC, I1 U2 M2 ACSC", false, 2);
}

#[test]
fn a_cancelled_reference_is_never_paid() {
    let uetr = "3f2b8c1e-5a47-4d09-9b6e-000000000001";
    for (id, steps) in [
        ("pay-1", "T1 U1 RJCT, T1 RJCT, U1 RJCT"),
        ("pay-1", "T1 RJCT"),
        (uetr, "T1 U1 RJCT, T1 RJCT"),
        ("instruction-1", "I1 T1 U1 RJCT, U1 RJCT, T1 RJCT"),
    ] {
        let order = ModelOrder::default();
        order.cancel_id(id);
        order.check_steps(steps, false, 0);
        assert!(order.has_marker(Marker::Release, id), "{steps}");
    }
    // The transfer was paid without that reference, which must not read as cancelled.
    let order = ModelOrder::default();
    order.cancel_id("pay-1");
    order.check_steps("U1 ACSC, T1 U1 ACSC", false, 1);
    assert!(!order.has_marker(Marker::Release, "pay-1"));
}

/// Submits `versions` in a random interleaving, and returns their statuses in the order of their ends.
fn submit_concurrently(order: &ModelOrder, versions: [&str; 2], seed: u64) -> Vec<&'static str> {
    let (mut random, mut statuses) = (StdRng::seed_from_u64(seed), Vec::new());
    let mut submitters =
        Vec::from(versions.map(|version| order.submit_version(version, false).boxed_local()));
    while !submitters.is_empty() {
        let index = random.random_range(0..submitters.len());
        if let Some(status) = submitters[index].as_mut().now_or_never() {
            statuses.push(status);
            drop(submitters.swap_remove(index));
        }
    }
    statuses
}

#[test]
fn concurrent_messages_that_share_only_an_instruction_id_pay_once() {
    for seed in 0..500 {
        let order = ModelOrder::default();
        let mut statuses = submit_concurrently(&order, ["I1 U1", "I1 M2"], seed);
        statuses.sort_unstable();
        assert_eq!(
            (statuses, order.list_payments().len()),
            (vec!["ACSC", "PDNG"], 1),
            "seed={seed}"
        );
    }
}

/// Only one of the versions has the cancelled reference.
#[test]
fn concurrent_versions_agree_on_a_cancellation() {
    for seed in 0..500 {
        let order = ModelOrder::default();
        order.cancel_id("pay-1");
        let statuses = submit_concurrently(&order, ["U1", "T1 U1"], seed);
        let is_paid = !order.list_payments().is_empty();
        assert_eq!(statuses, [if is_paid { "ACSC" } else { "RJCT" }; 2], "seed={seed}");
        assert_eq!(order.has_marker(Marker::Release, "pay-1"), !is_paid, "seed={seed}");
    }
}

#[test]
fn a_discarded_history_causes_no_payment_and_no_rejection() {
    let order = ModelOrder { history_start: Position(u64::MAX), ..ModelOrder::default() };
    order.check_steps("T1 U1 ACSC, T1 PDNG, T1 U2 PDNG, T1 U1 C21 PDNG", false, 1);
    order.check_steps("old T3 U3 ACSC, T3 U3 ACSC, old T4 ACSC, T4 U4 PDNG", false, 3);
}

/// Claims are in the order for good.
#[test]
fn claims_are_stable() {
    let order = ModelOrder::default();
    order.run_step("I1 T1 U1", false);
    let postings = order.postings.borrow();
    let ids = Vec::from_iter(postings.iter().map(|posting| str::from_utf8(&posting.id).unwrap()));
    assert_eq!(
        ids,
        [
            "claim-11c1edd6c37353735adda0560eaee9b6",
            "claim-438dd324f126d3640f1159c953ec1103",
            "claim-ca3b339dd797f22701fc500e3f9d6f37",
            "claim-i-b4f41a20f0e8dd544d4c6e3d4b8625db",
            "claim-references",
            "claim-d-199193025a281a0aaa75ab158acf4b70",
            "3f2b8c1e-5a47-4d09-9b6e-000000000001"
        ]
    );
    assert_eq!(
        str::from_utf8(&postings[0].payload).unwrap(),
        concat!(
            "\u{11}",
            r#"{"paid_as":"3f2b8c1e-5a47-4d09-9b6e-000000000001","message_id":"file-1","tx_id":"pay-1","settlement_date":"2026-01-01","content":"f29793ca26d3226fb2715094096c1b8b","memo":"05e055eda4bb2113aa8a1eccb8617fef","instruction":"d976c89a470f0d07e07247cf863a567e"}"#
        )
    );
    let leg = Operation::Transfer { debit: AccountId(10), credit: AccountId(20), amount: 100 };
    assert_eq!(Operation::decode(&postings[6].payload).unwrap().0, leg);
}

/// All versions of a set share one reference. Some submitters are killed, and all versions are then submitted again.
#[test]
fn concurrent_and_killed_submitters_pay_once() {
    let version_sets: [(&[&str], bool); 5] = [
        (&["T1", "T1 U1", "T1 U2", "I1 T1 U1", "T1 C21"], false),
        (&["U1", "T1 U1", "T2 U1 M2", "I1 U1 D1"], false),
        (&["I1", "I1 U1", "I1 U2", "I1 T1"], false),
        (&["U1", "T1 U1 D1", "U1 D40", "T1 U1 D41", "U1 D399"], true),
        (&["T1", "T1 U1", "T1 U2"], true),
    ];
    for seed in 0..2000 {
        let (mut random, order) = (StdRng::seed_from_u64(seed), ModelOrder::default());
        let (versions, has_dated_ids) = version_sets[seed as usize % version_sets.len()];
        let start_submitter = |version| order.submit_version(version, has_dated_ids).boxed_local();
        let mut submitters = Vec::from_iter(versions.iter().copied().map(start_submitter));
        while !submitters.is_empty() {
            let index = random.random_range(0..submitters.len());
            let poll = submitters[index].poll_unpin(&mut Context::from_waker(Waker::noop()));
            if let Poll::Ready(status) = poll {
                assert_eq!((status, order.list_payments().len()), ("ACSC", 1), "seed={seed}");
            }
            if poll.is_ready() || random.random_bool(0.1) {
                drop(submitters.swap_remove(index));
            }
        }
        for version in versions.iter().cycle().skip(random.random_range(0..5)).take(versions.len())
        {
            assert_eq!(order.run_step(version, has_dated_ids), "ACSC", "seed={seed} {version}");
        }
        assert_eq!(order.list_payments().len(), 1, "seed={seed}");
    }
}
