//! The JSON object of a posting. A number is read from its text, never through a float.

use std::borrow::Cow;
use std::fmt;

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::ReadOptions;
use crate::field::Field;
use crate::posting::{Fields, InvalidPosting, Posting};
use crate::row_reader::CONTROL_RECORD_RESULT;
use crate::text::{quote_excerpt, truncate_text};

/// The largest integer that no other integer is rounded to as a double.
const SAFE_NUMBER_MAX: u64 = (1 << 53) - 1;

/// Parses one JSON object. An integer is a JSON integer or a string of its digits, and `null` is
/// the same as an absent field. An unknown or repeated field is an error.
pub fn parse_json_posting(json: &str) -> Result<Posting, InvalidPosting> {
    parse_object(json, false)
}

/// Like [`parse_json_posting`], but an integer above 2^53 - 1 must be a string: a sender that holds
/// numbers as doubles, such as JavaScript, may have rounded it.
pub fn parse_portable_json_posting(json: &str) -> Result<Posting, InvalidPosting> {
    parse_object(json, true)
}

fn parse_object(json: &str, requires_safe_numbers: bool) -> Result<Posting, InvalidPosting> {
    let mut fields = Fields::default();
    fields.requires_safe_numbers = requires_safe_numbers;
    match read_json_fields(json, &ReadOptions::default(), &mut fields) {
        Ok(()) => fields.into_posting(),
        Err(error) => Err(fields.attach_id(error)),
    }
}

/// Sets the `fields` of the object `json`. After an error, `fields` has those that were readable.
pub(crate) fn read_json_fields<'a>(
    json: &'a str,
    options: &ReadOptions,
    fields: &mut Fields<'a>,
) -> Result<(), InvalidPosting> {
    fields.ignores_unknown_fields = options.ignores_unknown_fields;
    let mut deserializer = serde_json::Deserializer::from_str(json);
    let visitor =
        FieldVisitor { options, fields, is_seen: [false; _], has_position: false, client_id: None };
    (deserializer.deserialize_map(visitor))
        .and_then(|outcome| deserializer.end().map(|()| outcome))
        .map_err(|error| describe_json_error(&error))?
}

pub(crate) fn describe_json_error(error: &serde_json::Error) -> String {
    truncate_text(&error.to_string(), 200).replace(" at line 1 column ", " at column ")
}

struct FieldVisitor<'a, 'b> {
    options: &'b ReadOptions,
    fields: &'b mut Fields<'a>,
    is_seen: [bool; Field::NAMES.len()],
    /// An object with `position` and `client_id` is a row of an export.
    has_position: bool,
    client_id: Option<&'a str>,
}

impl<'a> Visitor<'a> for FieldVisitor<'a, '_> {
    /// The error of the first invalid field.
    type Value = Result<(), InvalidPosting>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut outcome = Ok(());
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            outcome = outcome.and(self.read_entry(key.get(), value.get()));
        }
        if let Some(client_id) = self.client_id.filter(|_| self.has_position) {
            outcome = outcome
                .and_then(|()| Ok(self.options.check_client_id(client_id.trim_matches('"'))?));
        }
        Ok(outcome)
    }
}

impl<'a> FieldVisitor<'a, '_> {
    fn read_entry(&mut self, key_json: &str, value_json: &'a str) -> Result<(), InvalidPosting> {
        let key = unquote_string(key_json)?;
        let field = match Field::from_name(&key) {
            Some(field) => field,
            None if self.options.ignores_unknown_fields => {
                self.has_position |= key == "position";
                self.fields.is_control_record |=
                    key == "result" && value_json.trim_matches('"') == CONTROL_RECORD_RESULT;
                if key == "payload_hex" && value_json.starts_with('"') {
                    self.fields.payload_digits = Some(value_json.trim_matches('"'));
                }
                self.client_id = self.client_id.or((key == "client_id").then_some(value_json));
                return Ok(());
            }
            None => return Err(format!("unknown field {}", quote_excerpt(&key)).into()),
        };
        if std::mem::replace(&mut self.is_seen[field as usize], true) {
            return Err(field.build_error(format!("duplicate field `{field}`")));
        }
        let text = match field {
            _ if value_json == "null" => return Ok(()),
            Field::Legs => value_json.into(),
            _ if value_json.starts_with('"') => unquote_string(value_json)?,
            // A number has lost its leading zeros, and possibly its last digits.
            Field::TransactionId | Field::Memo => {
                let value = truncate_text(value_json, 64);
                return Err(field.build_error(format!("{field} {value} is not a string")));
            }
            _ if self.fields.requires_safe_numbers
                && value_json.parse().is_ok_and(|number: u64| number > SAFE_NUMBER_MAX) =>
            {
                return Err(field.build_error(format!(
                    "{field} {value_json} exceeds 2^53 - 1 and may be rounded; send it as a string"
                )));
            }
            _ => value_json.into(),
        };
        self.fields.set_text(field, text);
        Ok(())
    }
}

/// Requires that `json` is a JSON string with its quotes.
fn unquote_string(json: &str) -> Result<Cow<'_, str>, String> {
    if !json.contains('\\') {
        return Ok(json[1..json.len() - 1].into());
    }
    serde_json::from_str(json)
        .map(Cow::Owned)
        .map_err(|_| format!("the string {} has an unpaired surrogate", truncate_text(json, 64)))
}
