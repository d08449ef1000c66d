//! Selects the encoding of an XML document from its first bytes.

use std::io;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::Reader;
use quick_xml::events::Event;

/// The most bytes that are searched for the XML declaration.
pub(crate) const DECLARATION_BYTES_MAX: u64 = 1024;

/// Returns the encoding that `prefix` declares, or else `named`, or else UTF-8. The decoder prefers a byte-order mark.
pub(crate) fn select_encoding(
    prefix: &[u8],
    named: Option<&'static Encoding>,
) -> io::Result<&'static Encoding> {
    let label = match Reader::from_reader(prefix.trim_ascii_start()).read_event() {
        Ok(Event::Decl(declaration)) if Encoding::for_bom(prefix).is_none() => {
            declaration.encoding().and_then(Result::ok).map(String::from)
        }
        _ => None,
    };
    let Some(label) = label else { return Ok(named.unwrap_or(UTF_8)) };
    let declared = match label.to_ascii_lowercase().ends_with("ascii") {
        true => Some(UTF_8),
        false => Encoding::for_label_no_replacement(label.as_bytes()),
    };
    match (declared, named) {
        // A declaration that is readable as ASCII is not in UTF-16.
        (Some(declared), _) if [UTF_16BE, UTF_16LE].contains(&declared) => {
            Ok(named.unwrap_or(UTF_8))
        }
        // Text in another encoding is not valid UTF-8, so the decoder reveals a wrong declaration.
        (Some(declared), _) if declared == UTF_8 => Ok(UTF_8),
        (Some(declared), Some(named)) if declared != named => Err(io::Error::other(format!(
            "the message declares the encoding {label:?}, but --encoding is {}; correct one of them",
            named.name()
        ))),
        (Some(encoding), _) | (None, Some(encoding)) => Ok(encoding),
        (None, None) => Err(io::Error::other(format!(
            "the declared encoding {label:?} is not a WHATWG label; name it with --encoding"
        ))),
    }
}
