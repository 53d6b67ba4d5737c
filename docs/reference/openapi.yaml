openapi: 3.1.0
info:
  title: Kedge
  version: "1"
  description: Keys and secrets from any key node. The client's certificate names the app. Any request may have X-Request-Id or traceparent, and its answer then has X-Request-Id and Server-Timing. See api.md and tracing.md.
servers:
  - url: https://{node}
    variables:
      node: {default: "127.0.0.1:8443", description: A key node or a load balancer}
security:
  - certificate: []
paths:
  /v1/derive:
    post:
      operationId: derive
      summary: Derive a key
      parameters:
        - {$ref: "#/components/parameters/KedgeTime"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DeriveRequest"}
      responses:
        "200":
          description: The same bytes from every node, for ever
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Key"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/derive/batch:
    post:
      operationId: deriveBatch
      summary: Derive up to 1,000 keys
      parameters:
        - {$ref: "#/components/parameters/KedgeTime"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [requests]
              additionalProperties: false
              properties:
                requests: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/DeriveRequest"}}
      responses:
        "200":
          description: The keys, in the order asked
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/read:
    post:
      operationId: readSecrets
      summary: Read many secrets as of one moment
      parameters:
        - {$ref: "#/components/parameters/Date"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: At most 1,000 names and prefixes together
              additionalProperties: false
              properties:
                names: {type: array, items: {type: string}}
                prefixes: {type: array, items: {type: string}}
                after: {type: [string, "null"], description: The last page's `next`}
                batched_after: {type: [integer, "null"], minimum: 0, description: Only the secrets that `writeSecrets` has changed after this version}
                changed: {type: [array, "null"], items: {type: integer, minimum: 0}, minItems: 2, maxItems: 2, description: "Only the secrets that changed after the first version and through the second, as they were then"}
      responses:
        "200":
          description: One page, in name order, of at most 1,000 secrets and 1 MiB of values
          content:
            application/json:
              schema:
                type: object
                required: [secrets, missing, next, version]
                properties:
                  secrets:
                    type: array
                    items:
                      type: object
                      required: [name, version, value]
                      properties:
                        name: {type: string}
                        version: {type: integer}
                        value: {type: string, contentEncoding: base64}
                  missing: {type: array, items: {type: string}, description: Names asked for that no secret has}
                  next: {type: [string, "null"]}
                  version: {type: integer, description: Where a watch can start}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/write:
    post:
      operationId: writeSecrets
      summary: Write and delete several secrets, all or none
      parameters:
        - {$ref: "#/components/parameters/Date"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/KedgeHeight"}
        - {$ref: "#/components/parameters/KedgeSeries"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [writes]
              additionalProperties: false
              properties:
                writes:
                  type: array
                  description: Different names, with at most 1 MiB of values
                  minItems: 1
                  maxItems: 100
                  items:
                    type: object
                    description: It has `value` or `delete`, and at most one condition
                    required: [name]
                    additionalProperties: false
                    properties:
                      name: {type: string}
                      value: {type: string, contentEncoding: base64}
                      delete: {type: boolean}
                      ttl: {type: integer, minimum: 1, maximum: 4294967295}
                      if_version: {$ref: "#/components/schemas/Version"}
                      if_absent: {type: boolean}
      responses:
        "200":
          description: A majority of nodes have stored them all
          content:
            application/json:
              schema:
                type: object
                required: [version, writes]
                properties:
                  version: {type: integer, description: "The last, or 0 if nothing changed"}
                  writes:
                    type: array
                    items:
                      type: object
                      required: [name, version]
                      properties:
                        name: {type: string}
                        version: {type: [integer, "null"], description: Null for a delete of a missing secret}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/KeyReused"}
        "412": {$ref: "#/components/responses/VersionMismatch"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/secrets:
    get:
      operationId: listSecrets
      summary: List names in byte order
      parameters:
        - {$ref: "#/components/parameters/Date"}
        - {$ref: "#/components/parameters/Prefix"}
        - {name: after, in: query, description: The last page's `next`, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 1000}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [secrets, next, version]
                properties:
                  secrets:
                    type: array
                    items:
                      type: object
                      required: [name, version]
                      properties:
                        name: {type: string}
                        version: {$ref: "#/components/schemas/Version"}
                  next: {type: [string, "null"], description: Null on the last page}
                  version: {$ref: "#/components/schemas/Version", description: Where a watch can start}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/secrets/{name}:
    parameters:
      - name: name
        in: path
        required: true
        description: 1 to 512 bytes of UTF-8. Its slashes may be percent-encoded or not
        schema: {type: string, minLength: 1}
      - {name: If-Match, in: header, description: Versions in double quotes or `*`, schema: {type: string}}
      - {name: If-None-Match, in: header, description: Versions in double quotes or `*`, schema: {type: string}}
    get:
      operationId: getSecret
      summary: Read a secret
      parameters:
        - {$ref: "#/components/parameters/Date"}
        - {name: version, in: query, schema: {type: string, pattern: "^([0-9]+|previous)$"}}
      responses:
        "200":
          description: The bytes as they were written
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/octet-stream: {}
        "304":
          description: If-None-Match names this version
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/VersionMismatch"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: putSecret
      summary: Write a secret
      parameters:
        - {$ref: "#/components/parameters/Date"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/KedgeHeight"}
        - {$ref: "#/components/parameters/KedgeSeries"}
        - {name: ttl, in: query, description: Its lifetime in seconds, schema: {type: integer, minimum: 1, maximum: 4294967295}}
      requestBody:
        description: Up to 65,536 bytes, stored as they are
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: A majority of nodes have stored it
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Written"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/KeyReused"}
        "412": {$ref: "#/components/responses/VersionMismatch"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    delete:
      operationId: deleteSecret
      summary: Erase a secret with all its history
      parameters:
        - {$ref: "#/components/parameters/Date"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/KedgeHeight"}
        - {$ref: "#/components/parameters/KedgeSeries"}
      responses:
        "200":
          description: A majority of nodes have stored the delete
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Written"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/KeyReused"}
        "412": {$ref: "#/components/responses/VersionMismatch"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/history/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, minLength: 1}}
    get:
      operationId: getHistory
      summary: List a secret's versions, newest first
      parameters:
        - {$ref: "#/components/parameters/Date"}
      responses:
        "200":
          description: Times are Unix seconds
          content:
            application/json:
              schema:
                type: object
                required: [name, version, expires, versions]
                properties:
                  name: {type: string}
                  version: {type: integer, description: Of the last change to any of this}
                  expires: {type: [integer, "null"]}
                  versions:
                    type: array
                    items:
                      type: object
                      required: [version, number, state, written, writer, deleted]
                      properties:
                        version: {type: integer}
                        number: {type: integer, description: What Vault's interface calls it}
                        state: {enum: [current, kept, deleted, destroyed]}
                        written: {type: [integer, "null"]}
                        writer: {type: [string, "null"]}
                        deleted: {type: [integer, "null"]}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/keys:
    get:
      operationId: listKeys
      summary: List named keys
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}}
      responses:
        "200":
          description: Up to 1,000 names
          content:
            application/json:
              schema:
                type: object
                properties:
                  keys: {type: array, items: {type: string}}
                  next: {type: [string, "null"]}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/keys/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, minLength: 1}}
    get:
      operationId: describeKey
      summary: Show a named key's state and versions
      responses:
        "200":
          description: Newest first. Times are Unix seconds
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  kind: {enum: [aes256, ed25519, p256, hmac, p384, rsa2048, rsa3072, rsa4096, oaep2048, oaep3072, oaep4096]}
                  state: {enum: [enabled, disabled, to_be_destroyed, unfinished]}
                  rotation_period: {type: [integer, "null"], description: In seconds}
                  next_rotation: {type: [integer, "null"], description: In Unix seconds}
                  destroy_from: {type: [integer, "null"]}
                  leases_decrypts: {type: boolean}
                  versions:
                    type: array
                    items:
                      type: object
                      properties:
                        version: {type: integer}
                        created: {type: integer}
                        retired: {type: boolean}
                        imported: {type: boolean}
                        public_key: {type: [string, "null"], contentEncoding: base64}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: changeKey
      summary: Create, rotate, retire, disable or destroy a named key
      parameters:
        - {$ref: "#/components/parameters/Date"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/KedgeHeight"}
        - {$ref: "#/components/parameters/KedgeSeries"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [action]
              properties:
                action: {enum: [create, rotate, rotate_every, retire, disable, enable, destroy, confirm, cancel]}
                kind: {enum: [aes256, ed25519, p256, hmac, p384, rsa2048, rsa3072, rsa4096, oaep2048, oaep3072, oaep4096], description: For create}
                period: {type: integer, description: "For rotate_every, in seconds. 0 ends it"}
                below: {type: integer, description: For retire}
                wait: {type: integer, default: 604800, description: "For destroy, in seconds"}
      responses:
        "200":
          description: The number of the key's newest version
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Written"
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "409": {$ref: "#/components/responses/KeyReused"}
        "412": {$ref: "#/components/responses/VersionMismatch"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/jwks/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, minLength: 1}}
    get:
      operationId: getJwks
      summary: Get a signing key's public keys
      responses:
        "200":
          description: As in RFC 7517
          content:
            application/json:
              schema:
                type: object
                properties:
                  keys: {type: array, items: {type: object}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/use:
    post:
      operationId: useKey
      summary: Encrypt, decrypt, sign or check with a named key
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/KeyUse"
      responses:
        "200":
          description: What it made or found
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/KeyUsed"
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/use/batch:
    post:
      operationId: useKeys
      summary: Use named keys up to 1,000 times
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [requests]
              properties:
                requests: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/KeyUse"}}
      responses:
        "200":
          description: One for each request, in order
          content:
            application/json:
              schema:
                type: object
                properties:
                  results:
                    type: array
                    items:
                      anyOf: [{$ref: "#/components/schemas/KeyUsed"}, {$ref: "#/components/schemas/Error"}]
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/watch:
    get:
      operationId: watch
      summary: Follow changes, without gaps
      parameters:
        - {$ref: "#/components/parameters/Prefix"}
        - {name: after, in: query, description: Without it the watch starts now, schema: {$ref: "#/components/schemas/Version"}}
        - {name: Last-Event-ID, in: header, description: Overrides `after`, schema: {$ref: "#/components/schemas/Version"}}
      responses:
        "200":
          description: Events `put` and `delete` hold a Change, `heartbeat` a Written, and a final `error` an Error
          content:
            text/event-stream: {}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/TooMany"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/status:
    get:
      operationId: status
      summary: Say whether this node serves
      responses:
        "200":
          description: Also while the node refuses all else
          content:
            application/json:
              schema:
                type: object
                required: [node, state, reason, remedy, epoch, height, secret_hash]
                properties:
                  node: {type: string}
                  state: {enum: [serving, refusing]}
                  app: {type: string}
                  reason: {type: [string, "null"]}
                  remedy: {type: [string, "null"]}
                  epoch: {type: integer}
                  height: {type: integer}
                  secret_hash: {type: [string, "null"]}
                  has_witnesses: {type: [boolean, "null"]}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/TooMany"}
components:
  securitySchemes:
    certificate: {type: mutualTLS}
  parameters:
    Prefix: {name: prefix, in: query, schema: {type: string}}
    Date:
      name: Date
      in: header
      description: >-
        Now, by the client's clock, such as `Fri, 15 Jan 2027 08:00:00 GMT`. A repeated write keeps its first attempt's.
        If it is far from cluster time, an answer that depends on a lifetime becomes 503. One that can't be read gets 400
      schema: {type: string}
    KedgeTime:
      name: Kedge-Time
      in: header
      description: Now, in Unix seconds by the client's clock. With it, only a connection's first derive, encryption or write waits for the registry to confirm the node. It also stands in for a missing `Date`, and tells the time of a repeated write's present attempt
      schema: {type: integer, minimum: 0, maximum: 4294967295}
    KedgeHeight:
      name: Kedge-Height
      in: header
      description: As a key node's answer to a write or to the status gave it in the last 10 s. A write that the network holds then undoes nothing that follows its repeat
      schema: {type: integer, minimum: 0}
    KedgeSeries:
      name: Kedge-Series
      in: header
      description: As the 429 of this write's last attempt gave it
      schema: {type: integer, minimum: 0}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Repeats of the write apply at most once, for at least 15 minutes
      schema: {type: string, minLength: 1, maxLength: 255}
  headers:
    ETag: {description: The version in double quotes, required: true, schema: {type: string, pattern: '^"[0-9]+"$'}}
  schemas:
    KeyUse:
      type: object
      required: [op, key]
      properties:
        op: {enum: [encrypt, decrypt, data_key, rewrap, hmac, check_hmac, sign, verify, sign_digest, verify_digest]}
        key: {type: string}
        data: {type: string, contentEncoding: base64, description: "The plaintext, ciphertext or message"}
        associated_data: {type: string, contentEncoding: base64}
        signature: {type: string, contentEncoding: base64, description: The HMAC or signature to check}
        version: {type: integer, description: A check needs it. Otherwise the default is the newest}
        hash: {enum: [sha1, sha224, sha256, sha384, sha512], description: "Of a signature, an HMAC or OAEP"}
        padding:
          description: Of an RSA signature
          oneOf:
            - {enum: [pkcs1, pss, pss_max]}
            - {type: object, required: [pss_salt], properties: {pss_salt: {type: integer, description: In bytes}}}
    KeyUsed:
      type: object
      properties:
        data: {type: string, contentEncoding: base64}
        plaintext: {type: string, contentEncoding: base64, description: Of a data key}
        version: {type: integer}
        valid: {type: boolean}
    Version: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    DeriveRequest:
      type: object
      required: [path]
      additionalProperties: false
      properties:
        path: {type: string, minLength: 1, description: "Up to 1,024 bytes"}
        context: {type: string, default: "", description: "Up to 1,024 bytes"}
        length: {type: integer, minimum: 16, maximum: 1024, default: 32}
        generation: {oneOf: [{type: integer, minimum: 0, maximum: 4294967294}, {const: newest}], default: 0}
    Key:
      type: object
      required: [key, generation]
      properties:
        key: {type: string, contentEncoding: base64}
        generation: {type: integer}
    Written:
      type: object
      required: [version]
      properties:
        version: {$ref: "#/components/schemas/Version"}
    Change:
      type: object
      required: [name, version, deleted]
      properties:
        name: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        deleted: {type: boolean}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string, minLength: 1, description: The cause and the next step}
        reason:
          type: string
          description: What the code alone does not tell. Treat an unknown one as absent
          examples: [reconnect, past_rate, lost_value, clocks_disagree]
  responses:
    Invalid:
      description: The request is malformed
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [invalid]}}}
    Forbidden:
      description: The certificate may not do this
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [forbidden]}}}
    NotFound:
      description: No such secret or version
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [not_found]}}}
    KeyReused:
      description: The Idempotency-Key was used for another write
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [idempotency_key_reused]}}}
    TooOld:
      description: This node no longer has those changes
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [too_old]}}}
    VersionMismatch:
      description: A condition failed
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [version_mismatch]}}}
    TooLarge:
      description: The body is over its limit
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [too_large]}}}
    TooMany:
      description: The app is past its share or its quota
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [overloaded, quota_exceeded]}}}
    Unavailable:
      description: Certainly not applied; try another node
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [unavailable]}}}
    OutcomeUnknown:
      description: The write may have been applied
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error", properties: {code: {enum: [outcome_unknown]}}}
