//! The encoding that every stored structure is built from. Decoding damaged or hostile bytes gives
//! [`Malformed`]: it never panics, and never allocates much more than it was given.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_model::{Epoch, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, Slot};

/// Bytes that are not what they were read as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

pub type Decoded<T> = Result<T, Malformed>;

pub fn ensure(condition: bool, otherwise: &'static str) -> Decoded<()> {
    condition.then_some(()).ok_or(Malformed(otherwise))
}

/// A value with one stored form, at least a byte long.
pub trait Wire: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn take(input: &mut Bytes) -> Decoded<Self>;
}

fn take_bytes(input: &mut Bytes, length: usize) -> Decoded<Bytes> {
    ensure(length <= input.len(), "it ends early")?;
    Ok(input.split_to(length))
}

/// Implements [`Wire`] for a struct as its fields, in the order given.
macro_rules! wire_struct {
    ($name:ident { $($field:tt),+ }) => {
        impl $crate::format::Wire for $name {
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::format::Wire::put(&self.$field, out);)+
            }

            fn take(input: &mut bytes::Bytes) -> $crate::format::Decoded<Self> {
                Ok(Self { $($field: $crate::format::Wire::take(input)?),+ })
            }
        }
    };
}
pub(crate) use wire_struct;

/// Implements [`Wire`] for an enum as a byte for its variant, and then that variant's fields.
macro_rules! wire_enum {
    ($name:ident { $($tag:literal => $variant:ident { $($field:ident),* }),+ }) => {
        impl $crate::format::Wire for $name {
            fn put(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$variant { $($field),* } => {
                        out.push($tag);
                        $($crate::format::Wire::put($field, out);)*
                    })+
                }
            }

            fn take(input: &mut bytes::Bytes) -> $crate::format::Decoded<Self> {
                match <u8 as $crate::format::Wire>::take(input)? {
                    $($tag => Ok(Self::$variant { $($field: $crate::format::Wire::take(input)?),* }),)+
                    _ => Err($crate::format::Malformed("no such kind of message")),
                }
            }
        }
    };
}
pub(crate) use wire_enum;

/// LEB128.
impl Wire for u64 {
    fn put(&self, out: &mut Vec<u8>) {
        let mut rest = *self;
        while rest >= 0x80 {
            out.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.push(rest as u8);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = u8::take(input)?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("a number is too long"))
    }
}

macro_rules! narrow_number {
    ($($name:ty),+) => {$(
        impl Wire for $name {
            fn put(&self, out: &mut Vec<u8>) {
                (*self as u64).put(out);
            }

            fn take(input: &mut Bytes) -> Decoded<Self> {
                u64::take(input)?.try_into().map_err(|_| Malformed("a number is too large"))
            }
        }
    )+};
}
narrow_number!(u16, u32, usize);

impl Wire for u8 {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(*self);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        bytes::Buf::try_get_u8(input).map_err(|_| Malformed("it ends early"))
    }
}

impl Wire for bool {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let byte = u8::take(input)?;
        ensure(byte < 2, "a flag is neither set nor clear")?;
        Ok(byte == 1)
    }
}

impl<const N: usize> Wire for [u8; N] {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let mut array = [0; N];
        bytes::Buf::try_copy_to_slice(input, &mut array).map_err(|_| Malformed("it ends early"))?;
        Ok(array)
    }
}

impl Wire for Bytes {
    fn put(&self, out: &mut Vec<u8>) {
        self.len().put(out);
        out.extend_from_slice(self);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let length = usize::take(input)?;
        take_bytes(input, length)
    }
}

impl Wire for Arc<str> {
    fn put(&self, out: &mut Vec<u8>) {
        self.len().put(out);
        out.extend_from_slice(self.as_bytes());
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        str::from_utf8(&Bytes::take(input)?).map(Arc::from).map_err(|_| Malformed("text is not UTF-8"))
    }
}

impl<T: Wire> Wire for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        self.iter().for_each(|value| value.put(out));
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        bool::take(input)?.then(|| T::take(input)).transpose()
    }
}

impl<T: Wire> Wire for Arc<T> {
    fn put(&self, out: &mut Vec<u8>) {
        T::put(self, out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        T::take(input).map(Arc::new)
    }
}

impl<T: Wire> Wire for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.len().put(out);
        self.iter().for_each(|item| item.put(out));
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        (0..usize::take(input)?).map(|_| T::take(input)).collect()
    }
}

impl<A: Wire, B: Wire> Wire for (A, B) {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        Ok((A::take(input)?, B::take(input)?))
    }
}

impl Wire for ShardId {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let shard = u32::take(input)?;
        ensure(shard < ShardId::COUNT, "no such shard")?;
        Ok(Self(shard))
    }
}

impl Wire for Kind {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.number());
    }

    /// One that this release lacks is a newer service's, and is kept like any other.
    fn take(input: &mut Bytes) -> Decoded<Self> {
        u8::take(input).map(Self::numbered)
    }
}

wire_struct!(Epoch { 0 });
wire_struct!(Slot { 0 });
wire_struct!(Incarnation { 0 });
wire_struct!(NamespaceId { 0 });
wire_struct!(ObjectId { 0 });
wire_struct!(ObjectKey { kind, namespace, id });
