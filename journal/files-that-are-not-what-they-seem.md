# Files that are not what they seem

`import` and `app issue` each exited with 0 after storing or signing the wrong thing. Both had parsed their input
correctly, by their own grammar. The input had been written in another.

## Import
An import is often the last step before the old store is switched off, so a silent misreading loses the secret.

- **Escapes.** `.env` has no specification. A shell keeps `\\` inside single quotes and Python's writer doubles it; sops
  prints `\n` in bare values; JSON-minded writers put `\u00fc` in double quotes. Picking one dialect is a guess, so a
  backslash is refused wherever two common programs disagree. `C:\dir` and `"\d"` still pass.
- **Wrapped base64.** Its padded tail reads as `NAME=`. Refusing every empty value would catch it, and refuse many ordinary
  files. The rule is that the line, joined to the value above, decodes strictly. A name such as `API_KEY=` can do that by
  chance, so upper-case names with an underscore are exempt; a tail that looks so needs the URL alphabet and bad luck.
  Joining was rejected: it would be a guess in the other direction.
- **Wrappers.** kubectl's Secret and AWS's `SecretString` have one meaning, and are unwrapped. The rest are refused by name.
  That list can't be complete, unlike the rule for [variables](names-that-set-variables.md). The complete rule, to refuse
  every nested object, would break the documented import of JSON secrets.
- **Proxies.** The HTTP library honours `http_proxy` even for loopback. A proxy is now used only where it tunnels TLS.

## Certificates
- rcgen takes a request's key type from its *signature* algorithm, so P-384 with SHA-256 (openssl's default) became a
  certificate that called a P-384 point P-256. The type now comes from the key.
- `--renew` built a new grant from the flags' defaults. It now starts from the old certificate.
- Kubernetes mounts a key as 0644 by default, and 0440 at best under `fsGroup`. Accepting any read-only mount was
  considered, and dropped: systemd's `ProtectSystem` makes every path read-only, world-readable keys included.
