//! The encoding of messages and log records.
//!
//! An encoded message is its fields in the postcard format, one little-endian `u32` length per
//! batch that it contains, and then those batches. Batches are never copied in either direction.
//! A [`MessageExtension`] precedes the fields, after `EXTENSION_TAG`. The length of a [`StoredBatch`] has the flag of its format.

use bytes::Bytes;
use postcard::DeserializerError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Batch, BatchFormat, MessageExtension, StoredBatch};

/// No variant of a message with extensions has this index.
const EXTENSION_TAG: u8 = 0x7e;
const COMPRESSED_FLAG: u32 = 1 << 31;
const COLUMNS_FLAG: u32 = 1 << 30;
const PARTIAL_FLAG: u32 = COMPRESSED_FLAG | COLUMNS_FLAG;

/// A value with a wire or disk encoding.
pub trait Message: Serialize + DeserializeOwned {
    /// Whether the type implements the next two methods.
    const HAS_EXTENSIONS: bool = false;

    /// Resets the `#[serde(skip)]` fields that a later wire version has added, and returns them unless they were default.
    fn take_extension(&mut self) -> Option<MessageExtension> {
        None
    }

    /// Sets those fields. Returns `false` if `extension` belongs to another variant.
    fn apply_extension(&mut self, _extension: MessageExtension) -> bool {
        false
    }

    /// Calls `visit` with each `#[serde(skip)]` batch in the message, in a fixed order.
    fn visit_batches(&mut self, _visit: &mut dyn FnMut(&mut Batch)) {}

    /// Does the same with each [`StoredBatch`]. They follow the plain batches.
    fn visit_stored_batches(&mut self, _visit: &mut dyn FnMut(&mut StoredBatch)) {}

    /// Returns whether its stored batches may have [`BatchFormat::Partial`].
    fn allows_partial_batches(&self) -> bool {
        false
    }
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
    #[error("a compressed batch is invalid: {0}")]
    MalformedCompression(String),
    #[error("the columns of a batch are invalid: {0}")]
    MalformedColumns(String),
}

/// Encodes `message` as the bytes appended to `head`, followed by those appended to `batches`.
pub fn encode_message<M: Message>(mut message: M, head: &mut Vec<u8>, batches: &mut Vec<Bytes>) {
    if let Some(extension) = message.take_extension() {
        postcard::to_extend(&(EXTENSION_TAG, extension), head)
            .expect("extensions are serializable");
    }
    postcard::to_extend(&message, head).expect("messages are serializable");
    let mut add_batch = |bytes: &Bytes, flag: u32| {
        head.extend_from_slice(&(bytes.len() as u32 | flag).to_le_bytes());
        if !bytes.is_empty() {
            batches.push(bytes.clone());
        }
    };
    message.visit_batches(&mut |batch| add_batch(batch.as_bytes(), 0));
    message.visit_stored_batches(&mut |batch| {
        let flag = match batch.get_format() {
            BatchFormat::Rows => 0,
            BatchFormat::CompressedRows => COMPRESSED_FLAG,
            BatchFormat::Columns => COLUMNS_FLAG,
            BatchFormat::Partial => PARTIAL_FLAG,
        };
        add_batch(batch.as_bytes(), flag);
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

/// Returns the value at the start of `bytes`, which are a part of a frame of `frame_bytes`, and the rest.
fn take_fields<T: DeserializeOwned>(
    bytes: &[u8],
    frame_bytes: usize,
) -> Result<(T, &[u8]), DecodeError> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| DecodeError::MalformedFields(describe_field_error(&error, frame_bytes)))
}

/// Decodes exactly one message. Its batches share the allocation of `frame`.
pub fn decode_message<M: Message>(frame: &Bytes) -> Result<M, DecodeError> {
    let (extension, fields) = match frame.split_first() {
        Some((&EXTENSION_TAG, rest)) if M::HAS_EXTENSIONS => {
            take_fields(rest, frame.len()).map(|(extension, rest)| (Some(extension), rest))?
        }
        _ => (None, &frame[..]),
    };
    let (mut message, rest) = take_fields::<M>(fields, frame.len())?;
    if let Some(extension) = extension
        && !message.apply_extension(extension)
    {
        return Err(DecodeError::MalformedFields(format!("{extension:?} extends another message")));
    }
    let mut plain_count = 0;
    message.visit_batches(&mut |_| plain_count += 1);
    let mut batch_count = plain_count;
    message.visit_stored_batches(&mut |_| batch_count += 1);
    let allows_partial = message.allows_partial_batches();

    let table_bytes = 4 * batch_count;
    let (table, _) = rest[..table_bytes.min(rest.len())].as_chunks();
    // A flag that does not belong in a length makes it exceed every frame.
    let mut lengths = table.iter().enumerate().map(|(index, &word)| {
        let word = u32::from_le_bytes(word);
        let (flag, format) = match word & (COMPRESSED_FLAG | COLUMNS_FLAG) {
            _ if index < plain_count => (0, BatchFormat::Rows),
            PARTIAL_FLAG if allows_partial => (PARTIAL_FLAG, BatchFormat::Partial),
            COMPRESSED_FLAG => (COMPRESSED_FLAG, BatchFormat::CompressedRows),
            COLUMNS_FLAG => (COLUMNS_FLAG, BatchFormat::Columns),
            _ => (0, BatchFormat::Rows),
        };
        ((word ^ flag) as usize, format)
    });
    let expected_bytes = table_bytes + lengths.clone().map(|(length, _)| length).sum::<usize>();
    if expected_bytes != rest.len() {
        return Err(DecodeError::BatchLengthMismatch { expected_bytes, actual_bytes: rest.len() });
    }

    let mut offset = frame.len() - rest.len() + table_bytes;
    let mut take_batch = || {
        let (length, format) = lengths.next().expect("the table has one length per batch");
        offset += length;
        (frame.slice(offset - length..offset), format)
    };
    let mut result = Ok(());
    message.visit_batches(&mut |batch| match Batch::from_bytes(take_batch().0) {
        Ok(decoded) => *batch = decoded,
        Err(error) => result = Err(error),
    });
    message.visit_stored_batches(&mut |batch| {
        let (bytes, format) = take_batch();
        match StoredBatch::from_bytes(bytes, format) {
            Ok(decoded) => *batch = decoded,
            Err(error) => result = Err(error),
        }
    });
    result.map(|()| message)
}
