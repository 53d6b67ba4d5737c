# Keys' lives: steps and limits

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

`testing/key_lives` has two checks of [named keys](../../docs/use/keys.md) on a real cluster. A model wrote them from this manual, apart from the keys' code. Both need Vault's program, print what differs, and then exit with 1.

```console
$ python3 -m testing.key_lives lives target/debug/kedge --seeds 1000 50
$ python3 -m testing.key_lives transit target/debug/kedge --seeds 0 40
```

## A life

A life has two names, and takes 24 random steps. Between those its cluster is backed up twice, starts cold, and is restored twice.

| Steps | Through |
|---|---|
| Create, rotate, retire, disable, enable, destroy, cancel | The command, the agent, transit and KMS, where they have that change |
| Import from a file or from a real Vault, and restore one key, also under the other name | The command. It may be killed first, and always runs once more |
| Encrypt, rewrap, make a data key, an HMAC or a signature, with random options | The agent, transit at the agent and at the nodes, KMS and that Vault |

After each step, everything that the life has made is tried again, through an interface that takes it. Those include a node itself, the command and Kubernetes' KMS.

- It must open or verify if its version is there and in use. Otherwise it must get an error, and not "false".
- No name and number may come to mean other material, and no public key may change.
- The key's versions and state must be the model's. An import that exits with 0 has brought every version.

## Transit beside Vault

A key of each type is made in Vault, and copied. Both then get the same requests, alone and in batches, with random optional fields.
The agent may refuse one if it names a field of it. Otherwise both must give the same, and Vault must open or verify the agent's result just as it does its own.

## Limits

- No server fails during a step, no loss is accepted, and all programs are of one release. No key rotates on a period.
- A life in which a write's outcome is unknown ends there, and is counted apart.
- The agent may take some requests that Vault refuses for their form, such as a number in quotes. `ONLY_OF_FORM` lists them.
- Vault's `rewrap` has no `associated_data`, and the agent's has, so the agent may rewrap what Vault can't open.
- `./test` runs 12 shorter lives and 800 requests, with fixed seeds.

[The journal](../key-lives.md) has what they found.
