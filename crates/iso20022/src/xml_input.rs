//! A streaming XML reader with limits on size and nesting. It reads no document type, so it expands
//! only the five predefined entities and character references, and opens no other file.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::Encoding;
use lanecast_postings::TextDecoder;
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use crate::FileError;
use crate::xml_encoding::{DECLARATION_BYTES_MAX, select_encoding};
use crate::xml_output::is_xml_character;

pub(crate) const FILE_BYTES_MAX: u64 = 2 << 30;
/// The limit on one tag, text or comment.
const TOKEN_BYTES_MAX: usize = 64 << 10;
const DEPTH_MAX: usize = 32;

/// Counts the lines and bytes that the parser has consumed, and fails beyond a limit.
struct LimitedInput<R> {
    input: BufReader<TextDecoder<R>>,
    line_number: u64,
    file_bytes: u64,
    token_bytes: usize,
    /// The failure of `input`, which says nothing about the document.
    read_error: Option<io::Error>,
}

impl<R: Read> Read for LimitedInput<R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.fill_buf()?.read(output)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

impl<R: Read> BufRead for LimitedInput<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.file_bytes > FILE_BYTES_MAX {
            return Err(io::Error::other(format!("the file exceeds {FILE_BYTES_MAX} bytes")));
        }
        if self.token_bytes > TOKEN_BYTES_MAX {
            return Err(io::Error::other(format!("a tag or text exceeds {TOKEN_BYTES_MAX} bytes")));
        }
        let buffer = match self.input.fill_buf() {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                return Err(self.read_error.insert(error).kind().into());
            }
            buffer => buffer?,
        };
        Ok(&buffer[..buffer.len().min(TOKEN_BYTES_MAX + 1 - self.token_bytes)])
    }

    fn consume(&mut self, byte_count: usize) {
        let bytes = &self.input.buffer()[..byte_count];
        self.line_number += bytes.iter().filter(|&&byte| byte == b'\n').count() as u64;
        self.file_bytes += byte_count as u64;
        self.token_bytes += byte_count;
        self.input.consume(byte_count);
    }
}

/// Receives the elements of a document. An error ends the document.
pub(crate) trait XmlHandler {
    /// `currency` is the attribute `Ccy`.
    fn start_element(
        &mut self,
        line_number: u64,
        namespace: &str,
        name: &str,
        currency: Option<&str>,
    ) -> Result<(), String>;

    /// `text` is trimmed, and `None` if the element has children.
    fn end_element(&mut self, text: Option<&str>) -> Result<(), String>;
}

struct DocumentReader<'a, H> {
    handler: &'a mut H,
    depth: usize,
    has_root: bool,
    /// Whether the open element has no child so far.
    is_leaf: bool,
    text: String,
}

/// `encoding` is that of input without a byte-order mark or a declared encoding. The inner error is a defect of
/// the document. After the outer one, the document may be valid.
pub(crate) fn read_document(
    mut input: impl Read,
    encoding: Option<&'static Encoding>,
    handler: &mut impl XmlHandler,
) -> io::Result<Result<(), FileError>> {
    let mut prefix = Vec::new();
    input.by_ref().take(DECLARATION_BYTES_MAX).read_to_end(&mut prefix)?;
    let selected = select_encoding(&prefix, encoding)?;
    let input = TextDecoder::open_buffered(prefix.as_slice().chain(input), selected.new_decoder());
    let mut parser = NsReader::from_reader(LimitedInput {
        input,
        line_number: 1,
        file_bytes: 0,
        token_bytes: 0,
        read_error: None,
    });
    parser.config_mut().expand_empty_elements = true;
    let mut reader =
        DocumentReader { handler, depth: 0, has_root: false, is_leaf: false, text: String::new() };
    let mut buffer = Vec::new();
    loop {
        buffer.clear();
        parser.get_mut().token_bytes = 0;
        let line_number = parser.get_mut().line_number;
        let outcome = match parser.read_resolved_event_into(&mut buffer) {
            Ok((_, Event::Eof)) if reader.has_root && reader.depth == 0 => return Ok(Ok(())),
            Ok((namespace, event)) => reader.handle_event(line_number, namespace, event),
            Err(quick_xml::Error::Encoding(_)) => {
                let message = format!(
                    "the text is not {}; declare the file's encoding in <?xml encoding=\"...\"?>, or save \
                     it as UTF-8",
                    selected.name()
                );
                if encoding.is_some_and(|named| named != selected) {
                    return Err(io::Error::other(FileError::new(line_number, message)));
                }
                Err(message)
            }
            Err(error) => Err(error.to_string()),
        };
        if let Err(message) = outcome {
            let defect = FileError::new(line_number, message);
            return parser.into_inner().read_error.map_or(Ok(Err(defect)), Err);
        }
    }
}

impl<H: XmlHandler> DocumentReader<'_, H> {
    fn handle_event(
        &mut self,
        line_number: u64,
        namespace: ResolveResult<'_>,
        event: Event<'_>,
    ) -> Result<(), String> {
        match event {
            Event::Start(tag) => self.start_element(line_number, namespace, &tag),
            Event::End(_) => {
                self.depth -= 1;
                let text = std::mem::take(&mut self.is_leaf).then(|| self.text.trim_ascii());
                self.handler.end_element(text)
            }
            Event::Text(text) => self.append_text(&text.xml10_content()),
            Event::CData(text) => self.append_text(&text.xml10_content()),
            Event::GeneralRef(reference) => self.append_text(&resolve_reference(&reference)?),
            Event::DocType(_) => Err("a DOCTYPE is refused: it can define entities".to_owned()),
            Event::Eof => Err("the file ends before its root element does".to_owned()),
            Event::Decl(_) | Event::Comment(_) | Event::PI(_) => Ok(()),
            Event::Empty(_) => unreachable!("empty elements are expanded"),
        }
    }

    fn start_element(
        &mut self,
        line_number: u64,
        namespace: ResolveResult<'_>,
        tag: &BytesStart<'_>,
    ) -> Result<(), String> {
        if self.depth == 0 && std::mem::replace(&mut self.has_root, true) {
            return Err("the file has a second root element".to_owned());
        }
        if self.depth == DEPTH_MAX {
            return Err(format!("elements are nested more than {DEPTH_MAX} deep"));
        }
        let namespace = match namespace {
            ResolveResult::Bound(namespace) => namespace.0,
            ResolveResult::Unbound => "",
            ResolveResult::Unknown(prefix) => return Err(format!("undeclared prefix {prefix:?}")),
        };
        let mut currency = None;
        for attribute in tag.attributes() {
            let attribute = attribute.map_err(|error| error.to_string())?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0);
            let value = value.map_err(|error| error.to_string())?;
            if attribute.key.0 == "Ccy" {
                currency = Some(value);
            }
        }
        (self.depth, self.is_leaf) = (self.depth + 1, true);
        self.text.clear();
        let name = tag.local_name().into_inner();
        self.handler.start_element(line_number, namespace, name, currency.as_deref())
    }

    fn append_text(&mut self, text: &str) -> Result<(), String> {
        if self.depth == 0 && !text.trim_ascii().is_empty() {
            return Err(format!("expected an XML element, but found {:?}", text.trim_ascii()));
        }
        if let Some(character) = text.chars().find(|&character| !is_xml_character(character)) {
            return Err(format!("XML does not allow the character {character:?}"));
        }
        if self.is_leaf {
            self.text += text;
        }
        match self.text.len() > TOKEN_BYTES_MAX {
            true => Err(format!("a text exceeds {TOKEN_BYTES_MAX} bytes")),
            false => Ok(()),
        }
    }
}

fn resolve_reference(reference: &BytesRef<'_>) -> Result<String, String> {
    if let Some(character) = reference.resolve_char_ref().map_err(|error| error.to_string())? {
        return Ok(character.into());
    }
    let name = reference.xml10_content();
    let text = resolve_xml_entity(&name).ok_or_else(|| format!("the entity &{name}; is refused"));
    text.map(String::from)
}
