//! Compiles the preloaded library, which `host::shim` embeds.

fn main() {
    const SOURCE: &str = "src/host/shim.c";
    println!("cargo::rerun-if-changed={SOURCE}");
    let output = std::env::var("OUT_DIR").expect("cargo sets OUT_DIR") + "/shim.so";
    let mut compiler = cc::Build::new().opt_level(2).get_compiler().to_command();
    let status = compiler
        .args(["-shared", "-fPIC", "-Wall", SOURCE, "-ldl", "-o", &output])
        .status();
    assert!(
        status.is_ok_and(|status| status.success()),
        "cannot compile {SOURCE}; install a C compiler"
    );
}
