//! Whether marks that Markdown reads as stress are that. They are hidden only where they clearly stand around words.

use std::ops::Range;

/// What stressed words may begin and end with, besides letters and digits.
const OPENERS: &str = "`[(\"$/-+#@";
const CLOSERS: &str = "`])\".:!?%+#";
/// What may follow them, besides a space.
const PUNCTUATION: &str = ".,:;!?)]'-";

#[derive(Clone, Copy, PartialEq)]
pub enum Stress {
    /// The words are stressed, and the marks are hidden.
    Clear,
    /// They are stressed, and the marks are shown too, since they may be a pattern's or a product's.
    Likely,
    /// It is all text.
    Unlikely,
}

/// Judges the marks of so many `bytes` at both ends of `place`.
pub fn judge(text: &str, place: &Range<usize>, bytes: usize, is_in_a_table: bool) -> Stress {
    let mark = char::from(text.as_bytes()[place.start]);
    // Stress may be nested, as in `***a***`.
    let (before, after) =
        (outside(text[..place.start].chars().rev(), mark), outside(text[place.end..].chars(), mark));
    let inner = text[place.start + bytes..place.end - bytes].trim_matches(['*', '_']);
    let is_double = bytes == 2 || text[place.start + 1..].starts_with(mark);

    let is_edge = |it: char, signs: &str| it.is_alphanumeric() || !it.is_ascii() || signs.contains(it);
    let is_words = inner.contains(char::is_alphanumeric)
        && inner.starts_with(|it| is_edge(it, OPENERS))
        && inner.ends_with(|it| is_edge(it, CLOSERS));
    // Chinese and Japanese put no space before a word, and no power is written in them.
    let is_unspaced = |it: char| !it.is_ascii() && !is_operand(it);
    let is_apart = |it: char| it.is_whitespace() || is_in_a_table && it == '|' || is_unspaced(it);
    let opens = is_apart(before[0])
        || "([".contains(before[0]) && is_apart(before[1])
        || is_double && inner.starts_with(|it: char| it.is_alphabetic() && is_unspaced(it));
    let is_initial = is_double && inner.len() == 1 && inner.starts_with(char::is_uppercase);
    let closes =
        is_apart(after[0]) || PUNCTUATION.contains(after[0]) || is_initial && after[0].is_lowercase();
    let is_bold = is_double && mark != '_';

    if !is_words || mark == '~' && !is_double {
        Stress::Unlikely
    } else if opens && closes && !inner.contains('\n') && (is_bold || is_phrase(inner)) {
        Stress::Clear
    } else if mark != '_' && (opens && closes || [before[0], after[0]] == ['"'; 2] && is_apart(before[1])) {
        Stress::Likely
    } else {
        Stress::Unlikely
    }
}

/// The first two characters beyond those of any outer `mark`.
fn outside(letters: impl Iterator<Item = char>, mark: char) -> [char; 2] {
    let mut letters = letters.take(5).skip_while(|&it| it == mark);
    [(); 2].map(|()| letters.next().unwrap_or(' '))
}

/// A title or a sentence, as no pattern, declaration or name is.
fn is_phrase(words: &str) -> bool {
    words.starts_with(char::is_uppercase)
        && words.contains(' ')
        && has_word(words, 3)
        && words.chars().all(|it| it.is_alphanumeric() || !it.is_ascii() || " .,:!?'-()".contains(it))
}

/// Whether `text` has so many letters in a row.
pub fn has_word(text: &str, letters: usize) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|word| word.len() >= letters)
}

/// Digits, and the letters of alphabets that have capitals.
fn is_operand(letter: char) -> bool {
    letter.is_numeric() || letter.is_lowercase() || letter.is_uppercase()
}
