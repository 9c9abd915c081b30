//! A script in a dispatch namespace is a function called `<namespace>:<script>`.
//!
//! No other function's name has a colon, and nor can a host or a service binding, so those never lead to one.

use serde::{Deserialize, Serialize};

use crate::{Kind, version::Binding};

pub const KIND: Kind = Kind::numbered(15);
pub const BINDING_TYPE: &str = "dispatch_namespace";

/// A binding's settings.
#[derive(Default, Serialize, Deserialize)]
pub struct Dispatcher {
    pub namespace: String,
}

impl Dispatcher {
    pub fn of(binding: &Binding) -> Option<Self> {
        binding.platform().filter(|it| it.r#type == BINDING_TYPE)?.settings.read()
    }
}

pub fn function_name(namespace: &str, script: &str) -> String {
    format!("{namespace}:{script}")
}

pub fn namespace_of(function: &str) -> Option<&str> {
    function.split_once(':').map(|(namespace, _)| namespace)
}

/// A function's name without any namespace.
pub fn script_of(function: &str) -> &str {
    function.split_once(':').map_or(function, |(_, script)| script)
}
