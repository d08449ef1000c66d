//! Converts a stream to UTF-8 without replacement characters, which would make distinct IDs equal.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::{Decoder, DecoderResult};

/// A read of this size leaves no input buffered: an input byte becomes at most 3 bytes.
const OUTPUT_BUFFER_BYTES: usize = 4 * INPUT_BUFFER_BYTES;
const INPUT_BUFFER_BYTES: usize = 64 << 10;
const INVALID_UTF8_BYTE: u8 = 0xff;

/// Each malformed sequence becomes `INVALID_UTF8_BYTE`, so only its line is invalid.
pub struct TextDecoder<R> {
    input: BufReader<R>,
    /// `None` once all output has been returned.
    decoder: Option<Decoder>,
    is_input_ended: bool,
}

impl<R: Read> TextDecoder<R> {
    /// The result is buffered because `read` requires space for a whole character.
    pub fn open_buffered(input: R, decoder: Decoder) -> BufReader<TextDecoder<R>> {
        let input = BufReader::with_capacity(INPUT_BUFFER_BYTES, input);
        let decoder = TextDecoder { input, decoder: Some(decoder), is_input_ended: false };
        BufReader::with_capacity(OUTPUT_BUFFER_BYTES, decoder)
    }
}

impl<R: Read> Read for TextDecoder<R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        // The last byte is reserved for `INVALID_UTF8_BYTE`.
        let (mut length, text_end) = (0, output.len().saturating_sub(1));
        while length < text_end
            && let Some(decoder) = &mut self.decoder
        {
            let (result, read_bytes, written_bytes) = decoder.decode_to_utf8_without_replacement(
                self.input.buffer(),
                &mut output[length..text_end],
                self.is_input_ended,
            );
            self.input.consume(read_bytes);
            length += written_bytes;
            match result {
                DecoderResult::Malformed(..) => {
                    output[length] = INVALID_UTF8_BYTE;
                    length += 1;
                }
                DecoderResult::InputEmpty if self.is_input_ended => self.decoder = None,
                DecoderResult::InputEmpty if length == 0 => {
                    self.is_input_ended = self.input.fill_buf()?.is_empty();
                }
                DecoderResult::InputEmpty | DecoderResult::OutputFull => break,
            }
        }
        Ok(length)
    }
}
