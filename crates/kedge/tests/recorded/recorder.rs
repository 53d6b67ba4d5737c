//! A cluster that is being recorded, and the questions to ask it at the end.

use serde_json::Value;

use super::questions::{Asker, DEMO, Question};
use crate::common::Cluster;

pub const ADMIN: &str = "dev/cluster/admin.toml";
pub const OTHER: &str = "dev/apps/other.toml";

pub struct Recorder {
    pub cluster: Cluster,
    pub asker: Asker,
    pub data: Vec<Question>,
}

pub fn command(profile: &str, line: &str, input: &str) -> Question {
    let [profile, line, input] = [profile, line, input].map(String::from);
    Question::Command {
        profile,
        line,
        input,
    }
}

impl Recorder {
    pub fn admin(&self, line: &str) -> String {
        self.asker.run(ADMIN, line, b"").ok()
    }

    pub fn demo(&self, line: &str, input: &str) -> String {
        let printed = self.asker.run(DEMO, line, input.as_bytes()).ok();
        printed.trim().into()
    }

    pub fn new_key(&self, line: &str) -> String {
        let made: Value = serde_json::from_str(&self.admin(&format!("--json {line}"))).unwrap();
        made["key"].as_str().unwrap().into()
    }

    pub fn will_ask(&mut self, line: &str, input: &str) {
        self.data.push(command(DEMO, line, input));
    }
}
