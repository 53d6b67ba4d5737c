//! A fuzz target for each of Kedge's parsers. `tests/` runs each briefly, and `testing/fuzz/libfuzzer/run` runs them
//! under libFuzzer.
//!
//! On any input, a target must neither panic nor use much memory. Most also check what they parsed.

mod aws;
mod backup;
mod datagrams;
mod files;
mod http;
mod keys;
mod kubernetes;
mod login;
mod messages;
mod registry;
mod seeds;
mod store;
mod text;
mod witness;

/// Room for a target's own fixtures, and for what a decoder reserves on a length's word.
const FREE_BYTES: u64 = 8 << 20;
/// A small item on the wire can be a large one in memory.
const BYTES_PER_INPUT_BYTE: u64 = 256;

pub struct Target {
    pub name: &'static str,
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    parse: fn(&[u8]),
}

macro_rules! targets {
    ($($module:ident::$parse:ident from $seeds:ident,)*) => {
        pub const TARGETS: &[Target] = &[$(Target {
            name: stringify!($parse),
            seeds: $module::$seeds,
            parse: $module::$parse,
        }),*];
    };
}

targets! {
    messages::messages from message_seeds,
    messages::blocks from block_seeds,
    messages::frames from frame_seeds,
    datagrams::datagrams from datagram_seeds,
    datagrams::opening from opening_seeds,
    registry::stranger from stranger_seeds,
    registry::registry_log from log_seeds,
    witness::witness from witness_seeds,
    http::http_framing from framing_seeds,
    http::http_head from head_seeds,
    http::http_body from body_seeds,
    http::client_uri from uri_seeds,
    aws::aws_signature from signature_seeds,
    aws::aws_input from input_seeds,
    aws::aws_names from name_seeds,
    aws::aws_versions from version_seeds,
    keys::key_file from file_seeds,
    keys::key_backup from backup_seeds,
    keys::key_import from import_seeds,
    kubernetes::kubernetes_call from call_seeds,
    login::petition from petition_seeds,
    login::token from token_seeds,
    login::bearer_token from bearer_seeds,
    login::anchors from anchor_seeds,
    store::segments from edit_seeds,
    store::sealed_file from sealed_seeds,
    store::copy from copy_seeds,
    files::audit from audit_seeds,
    backup::backup from backup_seeds,
    files::profile from profile_seeds,
    files::config from config_seeds,
    text::import from import_seeds,
    text::vault_document from document_seeds,
    text::vault_mounts from mount_seeds,
    text::vault_history from history_seeds,
    text::policy_file from policy_seeds,
    text::workload from workload_seeds,
}

impl Target {
    pub fn run(&self, input: &[u8]) {
        let used = allocation_counter::measure(|| (self.parse)(input)).bytes_max;
        let limit = FREE_BYTES + BYTES_PER_INPUT_BYTE * input.len() as u64;
        assert!(used <= limit, "{} bytes took {used} of memory", input.len());
    }
}
