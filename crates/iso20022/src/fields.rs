//! Collects the texts of one `GrpHdr` or `CdtTrfTxInf`.

use crate::Currency;
use crate::account_map::normalize_identifier;

/// The limit on the text of one field. The parts of a remittance text count together.
const FIELD_BYTES_MAX: usize = 16 << 10;

/// The paths that are read, below `GrpHdr` or `CdtTrfTxInf`. `@` stands for the attribute `Ccy`.
const PATHS: &[&str] = &[
    "MsgId",
    "NbOfTxs",
    "CtrlSum",
    "TtlIntrBkSttlmAmt",
    "TtlIntrBkSttlmAmt@",
    "SttlmInf/SttlmMtd",
    "SttlmTmReq/FrTm",
    "SttlmTmReq/RjctTm",
    "IntrBkSttlmDt",
    "IntrBkSttlmAmt",
    "IntrBkSttlmAmt@",
    "PmtId/InstrId",
    "PmtId/EndToEndId",
    "PmtId/TxId",
    "PmtId/UETR",
    "Dbtr/Nm",
    "DbtrAcct/Id/IBAN",
    "DbtrAcct/Id/Othr/Id",
    "DbtrAcct/Id/Othr/SchmeNm/Cd",
    "DbtrAcct/Id/Othr/SchmeNm/Prtry",
    "DbtrAcct/Id/BBAN",
    "DbtrAcct/Id/PrtryAcct/Id",
    "DbtrAgt/FinInstnId/BICFI",
    "DbtrAgt/FinInstnId/BIC",
    "DbtrAgt/FinInstnId/ClrSysMmbId/MmbId",
    "DbtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd",
    "DbtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Prtry",
    "Cdtr/Nm",
    "CdtrAcct/Id/IBAN",
    "CdtrAcct/Id/Othr/Id",
    "CdtrAcct/Id/Othr/SchmeNm/Cd",
    "CdtrAcct/Id/Othr/SchmeNm/Prtry",
    "CdtrAcct/Id/BBAN",
    "CdtrAcct/Id/PrtryAcct/Id",
    "CdtrAgt/FinInstnId/BICFI",
    "CdtrAgt/FinInstnId/BIC",
    "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId",
    "CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd",
    "CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Prtry",
    "RmtInf/Ustrd",
    "RmtInf/Strd/CdtrRefInf/Ref",
];

/// The starts of the paths that a resend of the same payment may change, and of those that are compared separately.
/// Claims have the digest of all other paths for good, so never change this list.
const ROUTING_PATHS: &[&str] = &[
    "PmtId/InstrId",
    "PmtId/TxId",
    "PmtId/UETR",
    "PmtId/ClrSysRef",
    "PmtTpInf",
    "IntrBkSttlm",
    "Sttlm",
    "PrvsInstgAgt",
    "InstgAgt",
    "InstdAgt",
    "IntrmyAgt",
];
const BIC_NAMES: [&str; 4] = ["BIC", "BICFI", "AnyBIC", "BICOrBEI"];

pub(crate) type Digest = [u8; 16];

pub(crate) fn compute_digest(parts: &[&[u8]]) -> Digest {
    *blake3::hash(&parts.join(&0)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[derive(Default)]
pub(crate) struct Fields {
    /// The texts of those of `PATHS` that the element has.
    texts: Vec<(&'static str, String)>,
    content: blake3::Hasher,
    pub has_settlement_account: bool,
}

impl Fields {
    /// `text` is `None` if the element has children.
    pub fn add_text(&mut self, path: &str, text: Option<&str>) -> Result<(), String> {
        self.add_content(path, text.unwrap_or_default());
        self.has_settlement_account |= path == "SttlmInf/SttlmAcct";
        let Some(&path) = PATHS.iter().find(|&&known| known == path) else { return Ok(()) };
        let text = text.ok_or_else(|| format!("{path} has a child element"))?;
        match self.texts.iter_mut().find(|field| field.0 == path) {
            Some((_, lines)) if path.starts_with("RmtInf") => lines.extend(["\n", text]),
            Some(_) => return Err(format!("{path} is repeated")),
            None => self.texts.push((path, text.to_owned())),
        }
        match self.find_text(path).map_or(0, str::len) > FIELD_BYTES_MAX {
            true => Err(format!("{path} exceeds {FIELD_BYTES_MAX} bytes")),
            false => Ok(()),
        }
    }

    /// An empty element counts as absent.
    pub fn find_text(&self, path: &str) -> Option<&str> {
        self.find_matching_text(|known| known == path)
    }

    pub fn find_nested_text(&self, prefix: &str, suffix: &str) -> Option<&str> {
        self.find_matching_text(|known| known.strip_prefix(prefix) == Some(suffix))
    }

    fn find_matching_text(&self, is_match: impl Fn(&str) -> bool) -> Option<&str> {
        let field = self.texts.iter().find(|field| is_match(field.0))?;
        Some(field.1.as_str()).filter(|text| !text.is_empty())
    }

    pub fn get_text(&self, path: &str) -> Result<&str, String> {
        self.find_text(path).ok_or_else(|| format!("{path} is missing"))
    }

    /// Returns the minor units and the currency of the element `name`.
    pub fn parse_amount(&self, name: &str) -> Result<(u64, Currency), String> {
        let text = self.get_text(name)?;
        let code = self.find_nested_text(name, "@").ok_or_else(|| format!("{name} has no Ccy"))?;
        let currency: Currency = code.parse()?;
        Ok((currency.parse_amount(name, text)?, currency))
    }

    /// `party` is `Dbtr` or `Cdtr`.
    pub fn find_party_account(&self, party: &str) -> Option<&str> {
        let suffixes = ["Acct/Id/IBAN", "Acct/Id/Othr/Id"];
        suffixes.into_iter().find_map(|suffix| self.find_nested_text(party, suffix))
    }

    /// Returns the digest of the leaves that describe the payment, and of its amount.
    pub fn compute_content_digest(&self, amount: u64, currency: Currency) -> Digest {
        compute_digest(&[
            self.content.finalize().as_bytes(),
            format!("{amount} {currency}").as_bytes(),
        ])
    }

    fn add_content(&mut self, path: &str, text: &str) {
        let is_routing = || ROUTING_PATHS.iter().any(|prefix| path.starts_with(prefix));
        if text.is_empty() || is_routing() || path.contains("PstlAdr") {
            return;
        }
        // The versions of the message name a BIC differently.
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        let bic = BIC_NAMES.contains(&name).then(|| normalize_identifier(text));
        let [name, text] = bic.as_deref().map_or([name, text], |bic| ["BIC", bic]);
        for part in [parent, "/", name, "\0", text, "\0"] {
            self.content.update(part.as_bytes());
        }
    }
}
