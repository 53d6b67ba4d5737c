//! The requests. Each says which rights it needs, what the model makes of it, and how each
//! interface asks it. The run does the rest.

mod keys;
mod named;
mod reads;
mod rollback;
mod vault;
mod writes;

use std::fmt::Debug;

use kedge_client::Client;
use kedge_core::policy::Right;

pub(super) use self::reads::{Get, History};
use super::{
    Answer, Dice, Model,
    rights::{APPS, Standing},
    ways::{Command, Http, Vault},
};

/// How often each comes.
const KINDS: [(usize, Draw); 11] = [
    (2, keys::draw),
    (6, named::draw),
    (10, writes::put),
    (1, writes::delete),
    (4, reads::get),
    (3, reads::list),
    (3, reads::read),
    (1, reads::history),
    (2, reads::watch),
    (9, vault::draw),
    (1, rollback::draw),
];

/// Few, so that requests meet. Each of these may also come after a mount.
const NAMES: [&str; 5] = [
    "db/a",
    "db/b",
    "db2",
    "cart/x y+é%",
    ".vault-deleted/db/old",
];
pub const PLAIN_PREFIXES: [&str; 9] = [
    "",
    "",
    "",
    "db",
    "db/",
    "db/a",
    "cart/",
    "@",
    ".vault-deleted/db/",
];

type Draw = fn(&mut Dice, &Model, Option<&Standing>) -> Box<dyn Request>;

/// An interface that lacks the request returns `None`.
pub trait Request: Debug {
    fn needs(&self) -> Vec<(Right, String)>;

    /// Whether it is forbidden even with those rights.
    fn is_barred_by_state(&self, _: &Model, _: &Standing) -> bool {
        false
    }

    /// Called if the client has those rights. Returns the right answer. From `got` it takes only
    /// what no model can know, such as a key's bytes.
    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer;

    fn http(&self, _: &mut Http<'_>) -> Option<Answer> {
        None
    }

    fn library(&self, _: &Client) -> Option<Answer> {
        None
    }

    fn vault(&self, _: &Vault) -> Option<Answer> {
        None
    }

    fn command(&self, _: &Command<'_>) -> Option<Answer> {
        None
    }
}

/// Most are requests that the client may make.
pub fn draw(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    let kinds = Vec::from_iter(KINDS.iter().flat_map(|&(weight, draw)| vec![draw; weight]));
    loop {
        let request = dice.pick(&kinds)(dice, model, who);
        let may = |who| (request.needs().iter()).all(|it| model.rights.may(who, it.0, &it.1));
        if who.is_none_or(may) || dice.one_in(4) {
            return request;
        }
    }
}

pub fn prefix(dice: &mut Dice) -> String {
    mounts(dice) + dice.pick(&PLAIN_PREFIXES)
}

fn name(dice: &mut Dice) -> String {
    let favourite = dice.one_in(3).then_some(NAMES[0]);
    mounts(dice) + favourite.unwrap_or(dice.pick(&NAMES))
}

/// Vault's interface and Kedge's see this alike.
fn value(dice: &mut Dice) -> String {
    format!(r#"{{"n":{}}}"#, dice.below(30))
}

fn mounts(dice: &mut Dice) -> String {
    let depth = dice.pick(&[0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2]);
    (0..depth)
        .map(|_| format!("@{}/", dice.pick(&APPS)))
        .collect()
}

/// Usually one that the secret has or had.
fn version(dice: &mut Dice, model: &Model, who: Option<&Standing>, name: &str) -> u64 {
    let kept = who
        .and_then(|who| model.secret(who, name))
        .into_iter()
        .flat_map(|it| &it.kept);
    let mut versions = Vec::from_iter(kept.flat_map(|it| [it.version, it.put_version]));
    versions.push(1 + dice.below(100) as u64);
    dice.pick(&versions)
}
