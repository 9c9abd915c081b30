//! The types of `workerd.capnp`, which is part of workerd (Cloudflare, Inc., Apache 2.0).
//!
//! `cargo xtask schema` generates them from the pinned release. Cap'n Proto never moves a field, so that is
//! needed only to use a newer one.

pub use capnp;

#[rustfmt::skip]
#[allow(clippy::all, unsafe_code, unused_parens)]
pub mod workerd_capnp;
