//! Writes a Cap'n Proto message of one segment (<https://capnproto.org/encoding.html>).
//!
//! Every string is stored with its length, so nothing that a tenant writes can be read as structure.

/// What a pointer leads to.
#[derive(Clone)]
pub enum Pointee<'a> {
    Null,
    Text(&'a [u8]),
    Data(&'a [u8]),
    Texts(&'a [String]),
    /// Every struct that we write has all its numbers in the first word.
    Struct(u64, Vec<Pointee<'a>>),
    /// Each item is a `Struct`.
    Structs(Vec<Pointee<'a>>),
}

impl<'a> Pointee<'a> {
    pub fn text(text: &'a str) -> Self {
        Self::Text(text.as_bytes())
    }

    /// A struct, from its word of numbers and its pointers by position.
    pub fn of<const N: usize>(numbers: u64, fields: [(usize, Self); N]) -> Self {
        let mut pointers = vec![Self::Null; fields.iter().map(|(at, _)| at + 1).max().unwrap_or(0)];
        for (at, field) in fields {
            pointers[at] = field;
        }
        Self::Struct(numbers, pointers)
    }

    pub fn list<T>(items: &'a [T], item: impl Fn(&'a T) -> Self) -> Self {
        Self::Structs(items.iter().map(item).collect())
    }

    pub fn optional<T>(value: &'a Option<T>, node: impl Fn(&'a T) -> Self) -> Self {
        value.as_ref().map_or(Self::Null, node)
    }

    /// The message with this as its root, framed as for a stream.
    pub fn message(&self) -> Vec<u8> {
        // The first word is the frame: the number of segments less one, and the segment's length.
        let mut message = Message(vec![0; 2 * WORD]);
        message.point(1, self);
        message.set(0, (message.words() as u64 - 1) << 32);
        message.0
    }

    fn pointers(&self) -> &[Self] {
        if let Self::Struct(_, pointers) = self { pointers } else { &[] }
    }
}

const WORD: usize = 8;

struct Message(Vec<u8>);

impl Message {
    fn words(&self) -> usize {
        self.0.len() / WORD
    }

    fn set(&mut self, word: usize, value: u64) {
        self.0[word * WORD..][..WORD].copy_from_slice(&value.to_le_bytes());
    }

    fn grow(&mut self, words: usize) {
        self.0.resize(self.0.len() + words * WORD, 0);
    }

    /// Appends `node`, and writes the pointer to it at the word `from`.
    fn point(&mut self, from: usize, node: &Pointee) {
        let start = self.words();
        let offset = ((start - from - 1) as u64) << 2;
        let list = |element: u64, count: usize| offset | 1 | element << 32 | (count as u64) << 35;
        let shape = |pointers: usize| 1 << 32 | (pointers as u64) << 48;
        match node {
            Pointee::Null => {}
            Pointee::Text(bytes) | Pointee::Data(bytes) => {
                let length = bytes.len() + usize::from(matches!(node, Pointee::Text(_)));
                self.set(from, list(2, length));
                self.grow(length.div_ceil(WORD));
                self.0[start * WORD..][..bytes.len()].copy_from_slice(bytes);
            }
            Pointee::Texts(texts) => {
                self.set(from, list(6, texts.len()));
                self.grow(texts.len());
                for (index, text) in texts.iter().enumerate() {
                    self.point(start + index, &Pointee::text(text));
                }
            }
            Pointee::Struct(_, pointers) => {
                self.set(from, offset | shape(pointers.len()));
                self.grow(1 + pointers.len());
                self.fill(start, node);
            }
            Pointee::Structs(items) => {
                let pointers = items.iter().map(|item| item.pointers().len()).max().unwrap_or(0);
                let stride = 1 + pointers;
                self.set(from, list(7, items.len() * stride));
                self.grow(1 + items.len() * stride);
                self.set(start, (items.len() as u64) << 2 | shape(pointers));
                for (index, item) in items.iter().enumerate() {
                    self.fill(start + 1 + index * stride, item);
                }
            }
        }
    }

    fn fill(&mut self, start: usize, node: &Pointee) {
        let Pointee::Struct(numbers, pointers) = node else { unreachable!("only structs are filled") };
        self.set(start, *numbers);
        for (index, pointer) in pointers.iter().enumerate() {
            self.point(start + 1 + index, pointer);
        }
    }
}
