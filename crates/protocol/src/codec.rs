//! The encoding of messages and log records.
//!
//! An encoded message is its fields in the postcard format, one little-endian `u32` length per
//! batch that it contains, and then those batches. Batches are never copied in either direction.

use bytes::Bytes;
use postcard::DeserializerError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Batch;

/// A value with a wire or disk encoding.
pub trait Message: Serialize + DeserializeOwned {
    /// Calls `visit` with each `#[serde(skip)]` batch in the message, in a fixed order.
    fn visit_batches(&mut self, _visit: &mut dyn FnMut(&mut Batch)) {}
}

/// The reason why bytes are not a valid message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed message fields: {0}")]
    MalformedFields(String),
    #[error("batch lengths require {expected_bytes} bytes, but the frame has {actual_bytes}")]
    BatchLengthMismatch { expected_bytes: usize, actual_bytes: usize },
    #[error("transaction record {index} extends past the end of its batch")]
    TruncatedRecord { index: u32 },
}

/// Encodes `message` as the bytes appended to `head`, followed by those appended to `batches`.
pub fn encode_message<M: Message>(mut message: M, head: &mut Vec<u8>, batches: &mut Vec<Bytes>) {
    postcard::to_extend(&message, head).expect("messages are serializable");
    message.visit_batches(&mut |batch| {
        let bytes = batch.as_bytes();
        head.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
        if !bytes.is_empty() {
            batches.push(bytes.clone());
        }
    });
}

/// Encodes `message` into one buffer, copying its batches.
pub fn encode_to_vec<M: Message>(message: M) -> Vec<u8> {
    let (mut bytes, mut batches) = (Vec::new(), Vec::new());
    encode_message(message, &mut bytes, &mut batches);
    batches.iter().for_each(|batch| bytes.extend_from_slice(batch));
    bytes
}

/// Names the cause of `error`. Its `Display` gives only the name of a variant, such as `Pop`.
fn describe_field_error<P, F>(error: &DeserializerError<P, F>, frame_bytes: usize) -> String {
    use postcard::DecodeError::{BadBool, BadOption, BadUtf8, BadVarint, Pop};
    let cause = match error {
        DeserializerError::Decode(Pop(_)) => "the frame ends before the last field",
        DeserializerError::Decode(BadVarint) => "an integer overflows its type",
        DeserializerError::Decode(BadBool | BadOption) => "a boolean or option tag is not 0 or 1",
        DeserializerError::Decode(BadUtf8) => "a string is not UTF-8",
        _ => "an enum tag is unknown, or a value is out of range",
    };
    format!("{cause} (frame_bytes={frame_bytes})")
}

/// Decodes exactly one message. Its batches share the allocation of `frame`.
pub fn decode_message<M: Message>(frame: &Bytes) -> Result<M, DecodeError> {
    let (mut message, rest) = postcard::take_from_bytes::<M>(frame)
        .map_err(|error| DecodeError::MalformedFields(describe_field_error(&error, frame.len())))?;
    let mut batch_count = 0;
    message.visit_batches(&mut |_| batch_count += 1);

    let table_bytes = 4 * batch_count;
    let (table, _) = rest[..table_bytes.min(rest.len())].as_chunks();
    let mut lengths = table.iter().map(|length| u32::from_le_bytes(*length) as usize);
    let expected_bytes = table_bytes + lengths.clone().sum::<usize>();
    if expected_bytes != rest.len() {
        return Err(DecodeError::BatchLengthMismatch { expected_bytes, actual_bytes: rest.len() });
    }

    let mut offset = frame.len() - rest.len() + table_bytes;
    let mut result = Ok(());
    message.visit_batches(&mut |batch| {
        let length = lengths.next().expect("the table has one length per batch");
        match Batch::from_bytes(frame.slice(offset..offset + length)) {
            Ok(decoded) => *batch = decoded,
            Err(error) => result = Err(error),
        }
        offset += length;
    });
    result.map(|()| message)
}
