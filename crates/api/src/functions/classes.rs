//! Durable Object classes, changed by tagged migrations or by declared `exports`. Objects are
//! stored under their class's id, so a rename or a transfer moves no data.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use http::StatusCode;
use leasehold_model::{
    Env, NamespaceId,
    catalog::{Catalog, Detail, Edit, Function, Namespace},
    version::Class,
};
use serde::Deserialize;
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};

use crate::{
    change::Draft,
    envelope::{ApiError, Result, ensure},
    history::History,
    resources,
};

/// In one upload. They are drafted in one go, on a thread that the node's other work needs.
const MAX_CHANGES: usize = 2000;

#[derive(Deserialize)]
#[serde(from = "Written")]
pub struct Migrations {
    old_tag: Option<String>,
    new_tag: Option<String>,
    steps: Vec<Step>,
}

/// A single step may stand in place of the list. Serde's `flatten` would hide the fields that are unknown.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Written {
    old_tag: Option<String>,
    new_tag: Option<String>,
    steps: Vec<Step>,
    new_classes: Vec<String>,
    new_sqlite_classes: Vec<String>,
    renamed_classes: Vec<Move>,
    transferred_classes: Vec<Move>,
    deleted_classes: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Step {
    new_classes: Vec<String>,
    new_sqlite_classes: Vec<String>,
    renamed_classes: Vec<Move>,
    transferred_classes: Vec<Move>,
    deleted_classes: Vec<String>,
}

impl From<Written> for Migrations {
    fn from(written: Written) -> Self {
        let Written {
            old_tag,
            new_tag,
            mut steps,
            new_classes,
            new_sqlite_classes,
            renamed_classes,
            transferred_classes,
            deleted_classes,
        } = written;
        steps.push(Step {
            new_classes,
            new_sqlite_classes,
            renamed_classes,
            transferred_classes,
            deleted_classes,
        });
        Self { old_tag, new_tag, steps }
    }
}

impl Migrations {
    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter()
    }

    /// What the steps would give a function that had no classes.
    fn classes_left(&self) -> BTreeSet<&String> {
        let mut names = BTreeSet::<&String>::new();
        for step in self.steps() {
            names.retain(|name| !step.deleted_classes.contains(name));
            for Move { from, to, .. } in &step.renamed_classes {
                names.remove(from);
                names.insert(to);
            }
            names.extend(step.transferred_classes.iter().map(|moved| &moved.to));
            names.extend(step.new_classes.iter().chain(&step.new_sqlite_classes));
        }
        names
    }
}

impl Step {
    /// An empty step counts as one.
    fn changes(&self) -> usize {
        let named = self.new_classes.len() + self.new_sqlite_classes.len() + self.deleted_classes.len();
        (named + self.renamed_classes.len() + self.transferred_classes.len()).max(1)
    }
}

#[derive(Deserialize)]
struct Move {
    from: String,
    #[serde(default)]
    from_script: String,
    to: String,
}

/// By exported name.
pub type Exports = BTreeMap<String, Export>;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Export {
    r#type: String,
    state: State,
    storage: Option<String>,
    renamed_to: String,
    transferred_to: String,
    transfer_from: String,
    pub cache: Option<super::caching::Options>,
    /// A workflow's. Wrangler sends its settings again in a request of their own, where they take effect.
    name: String,
    #[serde(rename = "limits")]
    _limits: Value,
    #[serde(rename = "concurrency")]
    _concurrency: Value,
    #[serde(rename = "schedules")]
    _schedules: Value,
    #[serde(rename = "default_retention")]
    _default_retention: Value,
}

impl Export {
    /// An exported workflow is bound under a name that `glue/calls/passing.js` moves from `env` to `ctx.exports`.
    pub fn as_binding(&self, class: &str) -> Option<Box<RawValue>> {
        let name = (self.r#type == "workflow").then(|| format!("ctx.exports.{class}"))?;
        to_raw_value(
            &json!({ "type": self.r#type, "name": name, "workflow_name": self.name, "class_name": class }),
        )
        .ok()
    }
}

/// In the order in which they are applied, since a rename frees or fills another entry's name.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum State {
    Deleted,
    Transferred,
    Renamed,
    ExpectingTransfer,
    #[default]
    Created,
}

/// A function's classes, each with whether it has SQL.
pub fn owned<'a>(
    catalog: &'a Catalog,
    owner: &Function,
) -> impl Iterator<Item = (&'a Arc<Namespace>, bool)> + use<'a> {
    catalog.namespaces_run_by(owner.id).filter_map(|class| match class.detail {
        Detail::Durable { sql, .. } => Some((class, sql)),
        _ => None,
    })
}

pub fn find(catalog: &Catalog, owner: &Function, name: &str) -> Option<Arc<Namespace>> {
    let mut namesakes = catalog.namespaces_called(owner.tenant, name);
    namesakes
        .find(|it| matches!(it.detail, Detail::Durable { function, .. } if function == owner.id))
        .cloned()
}

fn has_sql(class: &Namespace) -> bool {
    matches!(class.detail, Detail::Durable { sql: true, .. })
}

fn refused(why: String) -> ApiError {
    ApiError::refused(10074, why)
}

fn too_many_changes() -> ApiError {
    refused(format!("an upload may make {MAX_CHANGES} changes to classes at most"))
}

#[derive(Default)]
pub struct Outcome {
    /// What the new version must export: its own classes, and those that it expects.
    pub hosted: BTreeMap<String, Class>,
    pub deleted: Vec<Arc<Namespace>>,
    /// Each with the function that now has it.
    pub given_away: Vec<(Arc<Namespace>, Function)>,
}

/// Drafts the changes to one function's classes.
pub struct Editor<'a> {
    env: &'a Env,
    draft: &'a mut Draft,
    function: &'a Function,
    outcome: Outcome,
}

impl<'a> Editor<'a> {
    pub fn new(env: &'a Env, draft: &'a mut Draft, function: &'a Function) -> Self {
        Self { env, draft, function, outcome: Outcome::default() }
    }

    pub fn migrate(&mut self, migrations: &Migrations, history: &mut History) -> Result<()> {
        let Migrations { old_tag, new_tag, .. } = migrations;
        ensure(new_tag.as_ref().is_none_or(|tag| tag.len() <= 256), || {
            refused("the tag is too long".into())
        })?;
        let changes = migrations.steps().map(Step::changes).sum::<usize>();
        ensure(changes <= MAX_CHANGES, too_many_changes)?;
        if std::mem::take(&mut history.migration_tag_is_lost) {
            history.migration_tag = self.recover_tag(migrations)?;
        }
        let tag = std::mem::replace(&mut history.migration_tag, new_tag.clone());
        // An upload whose answer was lost comes again. Wrangler too takes equal tags for equal migrations.
        if tag.is_some() && tag == *new_tag && tag != *old_tag {
            return Ok(());
        }
        ensure(*old_tag == tag, || {
            let [from, at] = [old_tag, &tag].map(|tag| tag.as_deref().unwrap_or_default());
            let why = format!("the migrations start from the tag {from:?}, but the Worker is at {at:?}");
            ApiError::new(StatusCode::PRECONDITION_FAILED, 10079, why)
        })?;
        for step in migrations.steps() {
            for name in &step.deleted_classes {
                self.delete(self.existing(self.function, name)?);
            }
            for Move { from, to, .. } in &step.renamed_classes {
                self.place(&*self.existing(self.function, from)?, self.function, to)?;
            }
            for Move { from, from_script, to } in &step.transferred_classes {
                self.place(&*self.existing(&self.other(from_script)?, from)?, self.function, to)?;
            }
            step.new_classes.iter().try_for_each(|name| self.create(name, false))?;
            step.new_sqlite_classes.iter().try_for_each(|name| self.create(name, true))?;
        }
        Ok(())
    }

    /// Wrangler sends every migration to a Worker that shows no tag. To make them again could delete
    /// objects, so they count as made if they end in the classes that there are.
    fn recover_tag(&self, migrations: &Migrations) -> Result<Option<String>> {
        let classes =
            BTreeSet::from_iter(owned(&self.draft.catalog, self.function).map(|(class, _)| &class.name));
        if migrations.old_tag.is_some() || classes.is_empty() {
            return Ok(migrations.old_tag.clone());
        }
        ensure(migrations.classes_left() == classes, || {
            refused(
                "this Worker's history was damaged; deploy once with just the migrations that it already had"
                    .into(),
            )
        })?;
        Ok(migrations.new_tag.clone())
    }

    /// Makes the classes as `exports` declares them. What is already so is left alone, so a second time changes nothing.
    pub fn reconcile(&mut self, exports: &Exports) -> Result<()> {
        let is_class = |export: &Export| !matches!(export.r#type.as_str(), "worker" | "workflow");
        let mut entries: Vec<_> = exports.iter().filter(|(_, export)| is_class(export)).collect();
        ensure(entries.len() <= MAX_CHANGES, too_many_changes)?;
        entries.sort_by_key(|(_, export)| export.state);
        for (name, export) in entries {
            ensure(export.r#type == "durable-object", || {
                ApiError::unsupported(format!("the export {name:?}, of type {:?}", export.r#type))
            })?;
            // The next upload would take the renamed class for the one that had its name.
            let new_name = &export.renamed_to;
            let is_retired = exports.get(new_name).is_some_and(|target| target.state <= State::Renamed);
            ensure(export.state != State::Renamed || !is_retired, || {
                refused(format!(
                    "the class {name:?} can't be renamed to {new_name:?} while `exports` deletes, renames or \
                     transfers {new_name:?}; free that name in one deploy, and take it in the next"
                ))
            })?;
            let sql = export.storage.as_deref() == Some("sqlite");
            let same_storage = |class: &Namespace| {
                ensure(has_sql(class) == sql, || {
                    refused(format!("the storage of the class {name:?} can't be changed"))
                })
            };
            match (export.state, find(&self.draft.catalog, self.function, name)) {
                (State::Deleted | State::Renamed | State::Transferred, None) => {}
                (State::Deleted, Some(class)) => self.delete(class),
                (State::Renamed, Some(class)) => self.place(&class, self.function, &export.renamed_to)?,
                (State::Transferred, Some(class)) => {
                    let heir = self.other(&export.transferred_to)?;
                    self.place(&class, &heir, name)?;
                    self.outcome.given_away.push((class, heir));
                }
                (State::Created | State::ExpectingTransfer, Some(class)) => same_storage(&class)?,
                (State::Created, None) => self.create(name, sql)?,
                (State::ExpectingTransfer, None) => {
                    let class = self.existing(&self.other(&export.transfer_from)?, name)?;
                    same_storage(&class)?;
                    self.outcome.hosted.insert(name.clone(), Class { namespace: class.id, sql });
                }
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Outcome {
        let own = owned(&self.draft.catalog, self.function);
        self.outcome
            .hosted
            .extend(own.map(|(class, sql)| (class.name.clone(), Class { namespace: class.id, sql })));
        self.outcome
    }

    fn other(&self, name: &str) -> Result<Function> {
        self.draft.function(name).map_err(|error| refused(error.message))
    }

    fn existing(&self, owner: &Function, name: &str) -> Result<Arc<Namespace>> {
        find(&self.draft.catalog, owner, name).ok_or_else(|| {
            refused(format!("the Worker {:?} has no Durable Object class {name:?}", owner.name))
        })
    }

    fn create(&mut self, name: &str, sql: bool) -> Result<()> {
        resources::check_room(self.draft)?;
        let class = Namespace {
            id: NamespaceId::random(self.env),
            tenant: self.draft.tenant,
            name: name.to_owned(),
            created_ms: self.draft.now_ms,
            detail: Detail::Durable { function: self.function.id, sql },
        };
        self.place(&class, self.function, name)
    }

    fn place(&mut self, class: &Namespace, owner: &Function, name: &str) -> Result<()> {
        let identifier = (1..=256).contains(&name.len())
            && !name.starts_with(char::is_numeric)
            && name.chars().all(|c| c.is_alphanumeric() || matches!(c, '_' | '$'));
        ensure(identifier, || refused(format!("{name:?} can't be the name of a class")))?;
        ensure(find(&self.draft.catalog, owner, name).is_none(), || {
            refused(format!("the Worker {:?} already has a Durable Object class {name:?}", owner.name))
        })?;
        let detail = Detail::Durable { function: owner.id, sql: has_sql(class) };
        self.draft.put_namespace(Namespace { name: name.to_owned(), detail, ..class.clone() });
        Ok(())
    }

    fn delete(&mut self, class: Arc<Namespace>) {
        self.draft.push(Edit::DeleteNamespace(class.id));
        self.outcome.deleted.push(class);
    }
}
