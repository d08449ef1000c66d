//! What a spreadsheet does to the text of a cell when it opens and saves a CSV file.

use std::sync::LazyLock;

use regex::{Regex, RegexSet};

/// The `NAME_encoding` of text that has an apostrophe before it, so that it stays text.
pub(crate) const APOSTROPHE_ENCODING: &str = "apostrophe";

/// A spreadsheet replaces all later digits of a number with zeros.
const SIGNIFICANT_DIGIT_COUNT: usize = 15;
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
const MONTH_PATTERN: &str = "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|\
                             sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)";

const INVISIBLE_TEXT: &str = "text with an invisible or undecodable character";
/// The patterns of IDs that are probably not what their author wrote, each with its description.
const ALTERED_ID_PATTERNS: [(&str, &str); 10] = [
    (r"^-?\d+([.,]\d+e[+-]?|e[+-])\d+$", "a number in exponent notation"),
    (r"^-?\d+[.,]0+$", "a number with added decimals"),
    (r"^-?\d{1,3}([.,'’\s]\d{3})+([.,]0+)?$", "a number with thousands separators"),
    (r"^(\d\d?[-. ]+MONTH([-. ]+(\d\d){1,2})?|MONTH[-. ]+\d\d)$", "a date"),
    (r"^\d\d?[/.]\d\d?[/.](\d\d){1,2}( \d\d?:.*)?$", "a date"),
    (r"^#", "an error value or a comment"),
    (r#"^['"=]"#, "a formula or quoted text"),
    (r"^(true|false|nan|null|none|n/a)$", "a Boolean or missing value"),
    (r"^((grand |sub)?totals?|sum):?$", "the label of a totals row"),
    (r"[\p{Cc}\p{Cf}\x{fffd}]", INVISIBLE_TEXT),
];

static ALTERED_IDS: LazyLock<RegexSet> = LazyLock::new(|| {
    let patterns = ALTERED_ID_PATTERNS.map(|(pattern, _)| expand_pattern(pattern));
    RegexSet::new(patterns).expect("the patterns are valid")
});

/// Matches text that consists of the parts of numbers, dates and times.
static NUMERIC_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^([\d\s\p{Sc}.,:/%()+'’-]|[\d.]e[+-]?\d|\d ?[ap]m|MONTH)+$";
    Regex::new(&expand_pattern(pattern)).expect("the pattern is valid")
});

fn expand_pattern(pattern: &str) -> String {
    format!("(?i){}", pattern.replace("MONTH", MONTH_PATTERN))
}

/// Returns what `id` looks like, if a spreadsheet has probably produced it from another text.
pub(crate) fn describe_altered_id(id: &str) -> Option<&'static str> {
    // Unlike `matches`, `is_match` does not allocate.
    let matches = ALTERED_IDS.is_match(id).then(|| ALTERED_IDS.matches(id))?;
    matches.iter().next().map(|index| ALTERED_ID_PATTERNS[index].1)
}

/// Returns the digits of the integer `text` that a spreadsheet cannot hold, if it has any.
pub(crate) fn get_excess_digits(text: &str) -> Option<&str> {
    (text.len() > SIGNIFICANT_DIGIT_COUNT && is_digits(text))
        .then(|| &text[SIGNIFICANT_DIGIT_COUNT..])
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether a spreadsheet may evaluate or reformat `text`, or the CSV reader would trim or
/// refuse it.
pub(crate) fn requires_apostrophe(text: &str, is_id: bool) -> bool {
    if is_digits(text) {
        // From 12 digits, the default format is exponent notation.
        return text.len() >= 12 || (text.len() > 1 && text.starts_with('0'));
    }
    text.starts_with(FORMULA_PREFIXES)
        || text.trim().len() < text.len()
        || (NUMERIC_TEXT.is_match(text) && text.contains(char::is_numeric))
        || describe_altered_id(text)
            .is_some_and(|description| is_id || description != INVISIBLE_TEXT)
}

/// Returns whether a spreadsheet that splits rows at semicolons or tabs finds a formula inside `text`. It
/// takes the cell's quotes for text, so a line feed starts a cell too.
pub(crate) fn has_inner_formula(text: &str) -> bool {
    let mut later_cells = text.split([';', '\t', '\n']).skip(1);
    later_cells.any(|cell| cell.trim_start_matches([' ', '"']).starts_with(FORMULA_PREFIXES))
}
