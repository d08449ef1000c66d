//! Writes the elements of an ISO 20022 document, and keeps users' text within the schemas' limits.

use std::io::{self, Write};

use lanecast_protocol::CommitTime;
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};

use crate::Currency;

pub(crate) const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// The `GrpHdr` of a message that is written.
#[derive(Clone, Copy, Debug)]
pub struct MessageHeader {
    /// A random number.
    pub id: u128,
    pub creation_time: CommitTime,
}

pub(crate) fn is_xml_character(character: char) -> bool {
    matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// Returns whether `text` is a `Max35Text` without control characters.
pub(crate) fn is_reference(text: &str) -> bool {
    (1..=35).contains(&text.chars().count())
        && text.chars().all(|character| is_xml_character(character) && !character.is_control())
}

/// Returns whether `text` is a version 4 UUID in lowercase.
pub(crate) fn is_uetr(text: &str) -> bool {
    text.len() == 36
        && text.bytes().enumerate().all(|(index, byte)| match index {
            8 | 13 | 18 | 23 => byte == b'-',
            14 => byte == b'4',
            19 => b"89ab".contains(&byte),
            _ => matches!(byte, b'0'..=b'9' | b'a'..=b'f'),
        })
}

/// A `path` names nested elements, separated by `/`.
pub(crate) struct XmlWriter<W: Write>(pub Writer<W>);

impl<W: Write> XmlWriter<W> {
    pub fn new(output: W) -> XmlWriter<W> {
        XmlWriter(Writer::new(output))
    }

    /// Opens `Document` and `root`, and writes `GrpHdr`.
    pub fn start_document(
        &mut self,
        message_name: &str,
        root: &str,
        header: MessageHeader,
    ) -> io::Result<()> {
        self.0.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        self.end_line()?;
        let namespace = format!("{NAMESPACE_PREFIX}{message_name}");
        let tag = BytesStart::new("Document").with_attributes([("xmlns", namespace.as_str())]);
        self.0.write_event(Event::Start(tag))?;
        self.open_elements(root)?;
        self.end_line()?;
        self.write_group("GrpHdr", |xml| {
            xml.write_text("MsgId", &format!("{:032x}", header.id))?;
            xml.write_text("CreDtTm", &header.creation_time.to_string())
        })?;
        self.end_line()
    }

    pub fn finish_document(&mut self, root: &str) -> io::Result<()> {
        self.close_elements(&format!("Document/{root}"))?;
        self.end_line()?;
        self.0.get_mut().flush()
    }

    pub fn end_line(&mut self) -> io::Result<()> {
        self.0.get_mut().write_all(b"\n")
    }

    pub fn open_elements(&mut self, path: &str) -> io::Result<()> {
        path.split('/').try_for_each(|name| self.0.write_event(Event::Start(BytesStart::new(name))))
    }

    pub fn close_elements(&mut self, path: &str) -> io::Result<()> {
        path.rsplit('/').try_for_each(|name| self.0.write_event(Event::End(BytesEnd::new(name))))
    }

    pub fn write_group(
        &mut self,
        path: &str,
        write_children: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        self.open_elements(path)?;
        write_children(self)?;
        self.close_elements(path)
    }

    /// Requires that `text` has only characters that XML allows.
    pub fn write_text(&mut self, path: &str, text: &str) -> io::Result<()> {
        self.write_group(path, |xml| xml.0.write_event(Event::Text(BytesText::new(text))))
    }

    pub fn write_optional(&mut self, path: &str, text: Option<&str>) -> io::Result<()> {
        text.map_or(Ok(()), |text| self.write_text(path, text))
    }

    /// Writes any `text`, escaped, in as many elements of `character_count_max` as it needs.
    pub fn write_note(
        &mut self,
        name: &str,
        text: &str,
        character_count_max: usize,
    ) -> io::Result<()> {
        let text = lanecast_postings::escape_message(text);
        let characters = Vec::from_iter(text.chars().filter(|&c| is_xml_character(c)));
        (characters.chunks(character_count_max))
            .try_for_each(|chunk| self.write_text(name, &String::from_iter(chunk)))
    }

    /// Writes `Amt` and `CdtDbtInd`.
    pub fn write_signed_amount(&mut self, amount: i64, currency: Currency) -> io::Result<()> {
        let text = currency.format_amount(amount.unsigned_abs()).map_err(io::Error::other)?;
        (self.0.create_element("Amt").with_attribute(("Ccy", currency.to_string().as_str())))
            .write_text_content(BytesText::new(&text))?;
        self.write_text("CdtDbtInd", if amount < 0 { "DBIT" } else { "CRDT" })
    }
}
