// `envelope.js encrypt|decrypt [KEY]` runs standard input through AWS's Encryption SDK.
const { buildClient, KmsKeyringNode } = require("@aws-crypto/client-node");

const [verb, key] = process.argv.slice(2);
const keyring = new KmsKeyringNode(key ? { generatorKeyId: key } : { discovery: true });
const input = require("fs").readFileSync(0);
buildClient()[verb](keyring, input).then((done) => process.stdout.write(done.result ?? done.plaintext));
