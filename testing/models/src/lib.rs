//! Small models of Kedge's protocols, explored completely with stateright.
//!
//! Each model takes a set of [`Rules`] that can be switched off. A [`Case`] is a model at one size with the result
//! that it must give: no violation with every rule on, or a counterexample with one rule off. Only the roll call's
//! models share code with the product. The others check the rules, and the simulator checks the code.

pub mod anchor;
pub mod dropping;
pub mod early;
pub mod foundings;
pub mod gaps;
pub mod genesis;
pub mod membership;
pub mod opening;
pub mod registry;
pub mod roll;
pub mod rotation;
pub mod witnesses;

mod case;
mod set;

pub use case::{Case, Outcome, Rules};

/// Every case of every model.
pub fn cases() -> Vec<Case> {
    let models = [
        anchor::cases,
        membership::cases,
        dropping::cases,
        genesis::cases,
        genesis::founders::cases,
        genesis::restore::cases,
        registry::cases,
        registry::confirm_cases,
        registry::stand_cases,
        early::cases,
        rotation::cases,
        foundings::cases,
        roll::cases,
        roll::whom::cases,
        roll::whom::needs,
        roll::whom::denied_wishes,
        gaps::cases,
        opening::cases,
        witnesses::cases,
    ];
    models.into_iter().flat_map(|cases| cases()).collect()
}
