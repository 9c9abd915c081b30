//! What a request can be waiting for.

use serde::{Deserialize, Serialize};

macro_rules! phases {
    ($($variant:ident $name:literal $meaning:literal,)*) => {
        /// In the order in which a write meets them.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Phase {
            $(#[doc = $meaning] #[serde(rename = $name)] $variant,)*
            /// On a node that didn't tell, or in a phase that only a later release knows.
            #[serde(rename = "unseen", other)]
            Unseen,
        }

        impl Phase {
            pub const ALL: &[Self] = &[$(Self::$variant,)* Self::Unseen];

            /// As in metrics and traces.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                    Self::Unseen => "unseen",
                }
            }

            pub fn meaning(self) -> &'static str {
                match self {
                    $(Self::$variant => $meaning,)*
                    Self::Unseen => "On a node that didn't tell",
                }
            }
        }
    };
}

phases! {
    Routing "routing" "Routing and answering",
    Door "door" "Waiting at the door",
    Choosing "choosing" "Finding a node for the handler",
    Forwarding "forwarding" "To the handler's node and back",
    Starting "starting" "Getting the handler's process",
    Handler "handler" "Handler: queued and running",
    Relaying "relaying" "Relaying calls",
    Credit "credit" "Waiting for the owner's credit",
    Calling "calling" "To the owner and back",
    Held "held" "Held by a move or a failover",
    Opening "opening" "Opening the object",
    Pacing "pacing" "Waiting for the object's turn",
    Object "object" "Objects: queued and running",
    Batching "batching" "Gate: until the batch is sent",
    Scribe "scribe" "Gate: to the scribe and back",
    Put "put" "Gate: the put, with its checks",
    Gate "gate" "Gate: other waits",
}
