openapi: 3.1.0
info:
  title: Lanternet gateway
  version: "1"
  description: >-
    Sends and reads as the identity whose token a call has.
    The gateway verifies every receipt and every message itself, and trusts no node.
    Any call may also answer 400 (it has a parameter or a body that it does not take, or two values for one parameter or
    header), 401 (the token is wrong), 403 (there is no token, and the host is not loopback or the caller is a web page or another user) or 500.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7423
security:
  - {}
  - token: []
paths:
  /openapi.yaml:
    get:
      operationId: describe
      summary: This description.
      responses:
        "200": {description: The description., content: {application/yaml: {}}}
  /livez:
    get:
      operationId: live
      summary: Whether the gateway runs.
      security: []
      responses:
        "200": {description: It does.}
        "503": {$ref: "#/components/responses/Error", description: Its work has stood still for 5 s.}
  /readyz:
    get:
      operationId: ready
      summary: Whether the sections of the identity and of its key log have quorums, and that log can be read and has room.
      security: []
      responses:
        "200": {description: All of that holds.}
        "503": {$ref: "#/components/responses/Error", description: Some does not.}
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus.
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
  /v1/identity:
    get:
      operationId: identity
      summary: The identity to give to those who should write to this gateway.
      responses:
        "200":
          description: The identity, and the ID of its network.
          content:
            application/json:
              schema:
                type: object
                required: [identity, network]
                properties:
                  identity: {$ref: "#/components/schemas/Identity"}
                  network: {$ref: "#/components/schemas/Hash"}
  /v1/messages:
    get:
      operationId: list
      summary: A page of the messages, the newest first. Of another copy's, it has those that were delivered before this gateway started, or have been asked for here.
      parameters:
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Identity"}}
        - {name: state, in: query, explode: false, schema: {type: array, items: {enum: [delivered, pending, refused, unknown]}}}
        - {name: since, in: query, description: The earliest `time`., schema: {type: string, format: date-time}}
        - {name: until, in: query, description: The first `time` that is left out., schema: {type: string, format: date-time}}
        - {name: before, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The page. It may have fewer than `limit` messages, and still have a `next`.
          content:
            application/json:
              schema:
                type: object
                required: [messages]
                properties:
                  messages: {type: array, items: {$ref: "#/components/schemas/Listed"}}
                  next: {type: string, description: Left out on the last page.}
        "400": {$ref: "#/components/responses/Error", description: A parameter is malformed.}
    post:
      operationId: send
      summary: Send a message, and wait for its receipt.
      description: >-
        Repeat the call as often as you like, also after an error or no answer: one key makes one message.
        A message arrives after those to the same recipient for which you already had a 200 or a 202.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - {name: to, in: query, required: true, schema: {$ref: "#/components/schemas/Identity"}}
        - $ref: "#/components/parameters/wait"
        - {name: type, in: query, description: The content's media type., schema: {type: string, maxLength: 255}}
        - {name: name, in: query, description: The content's file name., schema: {type: string, maxLength: 255}}
        - {name: answers, in: query, description: The message that this answers., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: deadline, in: query, description: When the message lapses., schema: {type: string, format: date-time}}
        - {name: confirm, in: query, description: Asks for the recipient's confirmation., schema: {type: boolean}}
        - {name: group, in: query, description: "The recipient's workers keep the order only within a group.", schema: {type: string, minLength: 1, maxLength: 128}}
      requestBody:
        description: >-
          The content, of up to 65,484 bytes once a Content-Encoding of gzip or deflate is undone, or of up to 64 MiB with
          any of the last six parameters. It is encrypted to the recipient byte for byte. No header is passed on.
        content: {application/octet-stream: {}}
      responses:
        "200": {$ref: "#/components/responses/Delivered"}
        "202": {$ref: "#/components/responses/Pending"}
        "400": {$ref: "#/components/responses/Error", description: "The key, the recipient, the wait or the body is malformed."}
        "410": {$ref: "#/components/responses/Unknown"}
        "413": {$ref: "#/components/responses/Error", description: The content is too large.}
        "415": {$ref: "#/components/responses/Error", description: "The body is multipart, or has another Content-Encoding."}
        "422": {$ref: "#/components/responses/Error", description: "The key was used for another recipient or other content, or has been deleted."}
        "429": {$ref: "#/components/responses/Refused"}
  /v1/batches:
    post:
      operationId: sendBatch
      summary: Send many messages, each recipient's in the order given, and wait for their receipts.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        description: Up to 16 MiB. Each message has up to 65,484 bytes, and its fields mean what they do in a single POST. If one gets 429, so do the new ones after it to that recipient.
        content:
          application/json:
            schema:
              type: array
              maxItems: 1000
              items:
                type: object
                required: [key, to]
                oneOf: [{required: [text]}, {required: [payload]}]
                additionalProperties: false
                properties:
                  key: {$ref: "#/components/schemas/Key"}
                  to: {$ref: "#/components/schemas/Identity"}
                  text: {type: string}
                  payload: {type: string, contentEncoding: base64}
                  type: {type: string, maxLength: 255}
                  name: {type: string, maxLength: 255}
                  answers: {$ref: "#/components/schemas/Hash"}
                  deadline: {type: string, format: date-time}
                  confirm: {type: boolean}
                  group: {type: string, minLength: 1, maxLength: 128}
      responses:
        "200":
          description: For each message in turn, the status and the answer that a single POST would have had.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [status, key]
                  properties: {status: {type: integer}, error: {type: string}}
                  oneOf: [{$ref: "#/components/schemas/Message"}, {required: [error]}]
        "400": {$ref: "#/components/responses/Error", description: "A message is malformed, and none was sent."}
        "413": {$ref: "#/components/responses/Error", description: "The batch or a message is too large, and none was sent."}
        "415": {$ref: "#/components/responses/Error", description: The body has a Content-Encoding.}
  /v1/messages/{key}:
    parameters:
      - $ref: "#/components/parameters/key"
    get:
      operationId: message
      summary: Wait for a message's outcome.
      parameters:
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {$ref: "#/components/responses/Delivered"}
        "202": {$ref: "#/components/responses/Pending"}
        "404": {$ref: "#/components/responses/Error", description: "No message has this key, or it has been deleted."}
        "410": {$ref: "#/components/responses/Unknown"}
        "422": {$ref: "#/components/responses/Error", description: "The gateway was restored, and has since found that the key had been used for other content."}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Error", description: The key log cannot be read. Ask again.}
    delete:
      operationId: forget
      summary: Erase a message's record, receipt and answers. Its key is then spent, unless it was refused. It waits until the network has that.
      parameters:
        - name: withdraw
          in: query
          description: >-
            Succeeds only for a message that will never arrive: one that was refused, or that this run of the gateway has
            saved and has not yet offered to the key log. The run must have read that log once.
            It waits at most 5 s for another reading, and 5 s for the network to have the deletion. Until then an earlier backup would send the message.
          schema: {type: boolean, default: false}
      responses:
        "204":
          description: It is forgotten.
          headers:
            Lanternet-Unchecked: {$ref: "#/components/headers/Unchecked"}
        "404": {$ref: "#/components/responses/Error", description: "No message has this key, or it has been deleted."}
        "409": {$ref: "#/components/responses/Error", description: "It is pending, or with `withdraw` it may have left. Nothing is erased."}
        "503": {$ref: "#/components/responses/Error", description: The key log has been out of reach for 30 s. Ask again.}
  /v1/messages/{key}/receipt:
    parameters:
      - $ref: "#/components/parameters/key"
    get:
      operationId: receiptFile
      summary: The receipt file, which a third party checks with `lanternet verify`.
      responses:
        "200": {description: "The file. Its `stamp` is null if the anchors gave none in time.", content: {application/json: {schema: {type: object}}}}
        "404": {$ref: "#/components/responses/Error", description: "No message has this key, or it has been deleted."}
        "409": {$ref: "#/components/responses/Error", description: "The message is not delivered, or the gateway was restored from before it was."}
        "503": {$ref: "#/components/responses/Error", description: "The key log cannot be read, or the anchors did not confirm the key that signed."}
  /v1/messages/{key}/reply:
    parameters:
      - $ref: "#/components/parameters/key"
    get:
      operationId: reply
      summary: Wait for the recipient's first reply. That is ordinary mail too.
      parameters:
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The reply., content: {application/json: {schema: {$ref: "#/components/schemas/Letter"}}}}
        "204": {description: None has come yet. Ask again.}
        "404": {$ref: "#/components/responses/Error", description: "No message has this key, or it has been deleted."}
        "409": {$ref: "#/components/responses/Error", description: The message is not delivered.}
        "410": {$ref: "#/components/responses/Error", description: "The reply has been acknowledged, and had over 64,000 bytes, or came to another copy of the gateway's state."}
        "503": {$ref: "#/components/responses/Error", description: "The key log cannot be read, or the mailbox not to its end, which can take 30 s to find."}
  /v1/messages/{key}/confirmation:
    parameters:
      - $ref: "#/components/parameters/key"
    get:
      operationId: confirmation
      summary: Wait for the recipient's signed confirmation. From then on the receipt file holds it.
      parameters:
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The message's ID, and the time on the recipient's clock.
          content:
            application/json:
              schema:
                type: object
                required: [id, confirmed]
                properties:
                  id: {$ref: "#/components/schemas/Hash"}
                  confirmed: {type: string, format: date-time}
        "204":
          description: It has not come yet. The recipient need not confirm, and by default does so only to senders that it has allowed.
          headers:
            Lanternet-Reason: {description: Says the same., schema: {type: string}}
        "404": {$ref: "#/components/responses/Error", description: "No message has this key, or it has been deleted."}
        "409": {$ref: "#/components/responses/Error", description: "The message is not delivered, or did not ask for one."}
        "410": {$ref: "#/components/responses/Error", description: "It has been acknowledged, and came to another copy of the gateway's state."}
        "503": {$ref: "#/components/responses/Error", description: "The key log cannot be read, or the mailbox not to its end, which can take 30 s to find."}
  /v1/mail:
    get:
      operationId: mail
      summary: Read mail, as server-sent events.
      description: >-
        Each connection gets all unacknowledged mail, each sender's in order, and then mail as it arrives.
        No more comes while 256 messages are unacknowledged. An event's data is a Letter, on one line.
      responses:
        "200": {description: The events., content: {text/event-stream: {}}}
        "409": {$ref: "#/components/responses/Error", description: "The mail goes to a webhook or out on leases, or the gateway is not among the identity's devices."}
  /v1/mail/{id}:
    delete:
      operationId: acknowledge
      summary: Acknowledge a message, and those before it in its stream. The network then drops them.
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - $ref: "#/components/parameters/wait"
      responses:
        "202": {description: "The gateway has saved the acknowledgement, but no quorum is known to have it yet. The message comes again only if the gateway's state is put back or lost first. Go on, or call again to wait for a 204."}
        "204": {description: "A quorum has the acknowledgement, and the message will not come again. One that was salvaged or `unchecked` gets this at once, and may."}
        "400": {$ref: "#/components/responses/Error", description: The ID or the wait is malformed.}
        "404": {$ref: "#/components/responses/Error", description: "It was acknowledged before, or else it will come again."}
        "409": {$ref: "#/components/responses/Error", description: "The gateway has been removed from the identity's devices."}
        "503": {$ref: "#/components/responses/Error", description: "A message asks for a confirmation, and no quorum has said in 30 s whether its sender is allowed. Call again."}
  /v1/leases:
    post:
      operationId: lease
      summary: Borrow the next message of up to `max` groups. A sender's messages without a group are one group.
      parameters:
        - {name: max, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1}}
        - {name: for, in: query, description: "Seconds from the response's last write, so its time in socket buffers counts.", schema: {type: integer, minimum: 1, maximum: 3600, default: 30}}
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The leases, or none if the wait is over.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [lease, letter]
                  properties: {lease: {type: string}, letter: {$ref: "#/components/schemas/Letter"}}
        "409": {$ref: "#/components/responses/Error", description: "The gateway runs without --leases, or is not among the identity's devices."}
  /v1/leases/{lease}:
    parameters:
      - {name: lease, in: path, required: true, schema: {type: string}}
    put:
      operationId: renew
      summary: Make a lease end so many seconds from now. With 0 the message is given back, and after its last attempt it goes to the dead list.
      parameters:
        - {name: for, in: query, schema: {type: integer, minimum: 0, maximum: 3600, default: 30}}
        - {name: delay, in: query, description: "With for=0: seconds until it is lent again. By default that doubles from 0.1 to 30.", schema: {type: integer, minimum: 0, maximum: 86400}}
        - $ref: "#/components/parameters/reason"
      responses:
        "204": {description: It is done.}
        "404": {$ref: "#/components/responses/Error", description: The lease has ended.}
    delete:
      operationId: finish
      summary: Take the message, as a webhook does by a 2xx.
      responses:
        "204": {description: The gateway has saved the acknowledgement.}
        "404": {$ref: "#/components/responses/Error", description: "The lease has ended. If its message was not taken, it comes again."}
  /v1/leases/{lease}/dead:
    post:
      operationId: bury
      summary: Send the message to the dead list at once. It is not confirmed.
      parameters:
        - {name: lease, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/reason"
        - $ref: "#/components/parameters/wait"
      responses:
        "202": {description: "The gateway has saved that, and goes on. If its state is lost first, the message comes again."}
        "204": {description: The dead list has the message.}
        "404": {$ref: "#/components/responses/Error", description: The lease has ended.}
        "409": {$ref: "#/components/responses/Error", description: "The message is salvaged or `incomplete`, or this is a device with its own key. The message has been given back."}
  /v1/dead:
    get:
      operationId: deadList
      summary: The identity's dead messages, oldest first. Those of over 64,000 bytes may lack their payload.
      responses:
        "200": {description: The messages., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Letter"}}}}}
        "409": {$ref: "#/components/responses/Error", description: A device with its own key has no dead list.}
        "503": {$ref: "#/components/responses/Error", description: The list could not be read or written. Call again.}
    delete:
      operationId: emptyDeadList
      summary: Drop all dead messages for good.
      responses:
        "204": {description: It is done.}
        "409": {$ref: "#/components/responses/Error", description: A device with its own key has no dead list.}
        "503": {$ref: "#/components/responses/Error", description: The list could not be read or written. Call again.}
  /v1/dead/retry:
    post:
      operationId: retryDeadList
      summary: Retry all dead messages, oldest first.
      responses:
        "200":
          description: They are back in the mailbox.
          content: {application/json: {schema: {type: object, required: [retried], properties: {retried: {type: integer}}}}}
        "409": {$ref: "#/components/responses/Error", description: A device with its own key has no dead list.}
        "503": {$ref: "#/components/responses/Error", description: The list could not be read or written. Call again.}
  /v1/dead/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      operationId: deadLetter
      summary: One dead message, whole.
      responses:
        "200": {description: The message., content: {application/json: {schema: {$ref: "#/components/schemas/Letter"}}}}
        "404": {$ref: "#/components/responses/Error", description: The list has no such message.}
        "409": {$ref: "#/components/responses/Error", description: A device with its own key has no dead list.}
        "503": {$ref: "#/components/responses/Error", description: The list could not be read or written. Call again.}
    delete:
      operationId: removeDeadLetter
      summary: Drop one dead message for good.
      responses:
        "204": {description: It is done.}
        "404": {$ref: "#/components/responses/Error", description: The list has no such message.}
        "409": {$ref: "#/components/responses/Error", description: A device with its own key has no dead list.}
        "503": {$ref: "#/components/responses/Error", description: The list could not be read or written. Call again.}
  /v1/dead/{id}/retry:
    post:
      operationId: retryDeadLetter
      summary: Put a dead message at the end of its group, with its ID and new attempts. After no answer or a 503 it may be both there and on the list.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "204": {description: It is back in the mailbox.}
        "404": {$ref: "#/components/responses/Error", description: The list has no such message.}
        "409": {$ref: "#/components/responses/Error", description: A device with its own key has no dead list.}
        "503": {$ref: "#/components/responses/Error", description: The list could not be read or written. Call again.}
  /v1/senders:
    get:
      operationId: senders
      summary: Whose mail is waiting, and who is blocked or allowed.
      responses:
        "200": {description: The mailbox., content: {application/json: {schema: {$ref: "#/components/schemas/Mailbox"}}}}
        "503": {$ref: "#/components/responses/Error", description: Too few members of the section answered.}
  /v1/senders/{sender}/mail:
    delete:
      operationId: discard
      summary: Drop a sender's waiting mail, also what the gateway has already fetched.
      parameters:
        - $ref: "#/components/parameters/sender"
      responses:
        "204": {description: It is done.}
        "400": {$ref: "#/components/responses/Error", description: The sender is malformed.}
        "503": {$ref: "#/components/responses/Error", description: It was not done within 30 s. Call again.}
  /v1/senders/{sender}/block:
    put:
      operationId: block
      summary: Discard a sender's mail, and have more refused. Any that still arrives waits unread.
      parameters:
        - $ref: "#/components/parameters/sender"
      responses:
        "204": {description: It is done.}
        "400": {$ref: "#/components/responses/Error", description: The sender is malformed.}
        "503": {$ref: "#/components/responses/Error", description: It was not done within 30 s. Call again.}
  /v1/senders/{sender}/allow:
    put:
      operationId: allow
      summary: Confirm a sender's messages if they ask for it, and keep room for that sender in a flood.
      parameters:
        - $ref: "#/components/parameters/sender"
      responses:
        "204": {description: It is done.}
        "400": {$ref: "#/components/responses/Error", description: The sender is malformed.}
        "503": {$ref: "#/components/responses/Error", description: It was not done within 30 s. Call again.}
  /v1/senders/{sender}/confirm/{id}:
    put:
      operationId: confirm
      summary: Sign that one message has been read, whether or not its sender is allowed. A repeat does no harm.
      parameters:
        - $ref: "#/components/parameters/sender"
        - {name: id, in: path, required: true, description: The message's ID., schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "204": {description: "The confirmation is saved, and on its way."}
        "400": {$ref: "#/components/responses/Error", description: The sender or the ID is malformed.}
        "503": {$ref: "#/components/responses/Error", description: It could not be saved. Call again.}
  /v1/senders/{sender}:
    delete:
      operationId: reset
      summary: Undo a block or an allow.
      parameters:
        - $ref: "#/components/parameters/sender"
      responses:
        "204": {description: It is done.}
        "400": {$ref: "#/components/responses/Error", description: The sender is malformed.}
        "503": {$ref: "#/components/responses/Error", description: It was not done within 30 s. Call again.}
webhooks:
  letter:
    post:
      operationId: letter
      summary: A message, for a gateway that was started with --webhook.
      description: Up to --workers messages come at a time, each from another sender or group. Each is repeated until it is taken or dead, and holds up only its own group.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, description: The message's ID., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: webhook-id, in: header, required: true, description: The same., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: webhook-timestamp, in: header, required: true, description: This call's Unix time., schema: {type: integer}}
        - {name: webhook-signature, in: header, description: "By Standard Webhooks, if there is a secret.", schema: {type: string}}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Letter"}}}
      responses:
        2XX: {description: "The message is taken, and the gateway acknowledges it."}
components:
  headers:
    Unchecked:
      description: >-
        The key log could not be read, so another copy may have used or deleted the key. A key's receipt file, reply and
        confirmation can have this header too.
      schema: {const: "true"}
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    reason: {name: reason, in: query, description: "Why the attempt has failed, for the dead list. 255 bytes are kept.", schema: {type: string}}
    sender: {name: sender, in: path, required: true, schema: {$ref: "#/components/schemas/Identity"}}
    wait: {name: wait, in: query, description: "Seconds to wait for an outcome. If there is none, finding out why may take up to 6 more.", schema: {type: integer, minimum: 0, maximum: 3600, default: 30}}
  responses:
    Delivered:
      description: "Delivered: the recipient's section has recorded the message."
      content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
    Pending:
      description: "Pending: the gateway has saved the message, and keeps at it through restarts. Ask again."
      content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
    Refused:
      description: "Refused: nothing was sent. Post it again later, with the same key."
      content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
    Unknown:
      description: "Outcome unknown: the message can get no receipt, or another copy of the gateway has it. Post it again to have that copy's message repeated."
      content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
    Error:
      description: The call failed.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
  schemas:
    Identity: {type: string, pattern: "^lnt1[a-z2-7]{56}$"}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Key: {type: string, pattern: '^[\w+/-][\w.:+/=-]{0,199}$'}
    Message:
      type: object
      required: [key, to, state]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        to: {$ref: "#/components/schemas/Identity"}
        state: {enum: [delivered, pending, refused, unknown]}
        reason: {type: string, description: Why it is not delivered.}
        unchecked: {type: boolean, description: "The key log has not confirmed this, so another copy may have used or deleted the key."}
        receipt:
          type: object
          required: [id, number, section_key, signers, members, verified]
          properties:
            id: {$ref: "#/components/schemas/Hash", description: The ID of the recipient's Letter.}
            number: {type: integer, description: The message's number in its stream.}
            section_key: {type: string, description: The key that signed.}
            signers: {type: integer}
            members: {type: integer}
            verified: {type: string, format: date-time, description: When the gateway verified it.}
    Listed:
      allOf:
        - $ref: "#/components/schemas/Message"
        - type: object
          required: [time]
          properties:
            time: {type: string, format: date-time, description: When the gateway saved it.}
            ended: {type: string, format: date-time}
            envelope: {type: object, description: "Its type, name, sent, answers, deadline, confirm and size, as in a Letter."}
            stamped: {type: boolean, description: Its receipt file has a stamp.}
            confirmed: {type: string, format: date-time}
    Mailbox:
      type: object
      description: An empty list is left out.
      properties:
        unread:
          type: array
          description: The largest first.
          items:
            type: object
            required: [from, messages, bytes]
            properties:
              from: {$ref: "#/components/schemas/Identity"}
              messages: {type: integer}
              bytes: {type: integer}
        blocked: {type: array, items: {$ref: "#/components/schemas/Identity"}}
        allowed: {type: array, items: {$ref: "#/components/schemas/Identity"}}
    Letter:
      type: object
      required: [id, from, proof, stream, number, encrypted]
      properties:
        id: {$ref: "#/components/schemas/Hash", description: "The same each time that this message comes, and no other's."}
        from: {$ref: "#/components/schemas/Identity"}
        proof:
          enum: [section, sender]
          description: >-
            It is "section" unless the gateway runs with --salvage and the section has lost its quorum. With "sender", only the
            sender's signature proves the message, and taking it does not let the network drop it. It comes again, with the same id,
            after a restart and once the section is back.
        stream: {type: string, description: "Tells apart a sender's streams. It opens a new one whenever it starts."}
        number: {type: integer, description: Counts from 1 in each stream.}
        lost: {type: integer, description: "How many messages directly before this one had receipts, and were then lost by over half of the section. They may yet come. Left out if none."}
        late: {type: boolean, description: "It was missing for a while, so that a later message of its sender's came first. Left out if not."}
        missed: {type: integer, description: "How many more of its sender's messages, at least, were discarded, or acknowledged by a reader that was not told of this one, so that they never came here. Left out if none."}
        encrypted: {type: boolean}
        type: {type: string, description: "This and the next seven are as the sender states them, and left out if not given."}
        name: {type: string, description: "Any text, and so not safe as a path."}
        sent: {type: string, format: date-time}
        answers: {$ref: "#/components/schemas/Hash"}
        deadline: {type: string, format: date-time}
        confirm: {type: boolean, description: The gateway signs a confirmation once the message is taken.}
        size: {type: integer}
        group: {type: string}
        attempt: {type: integer, description: "In a lease or a webhook's call: counts from 1."}
        dead:
          type: object
          description: >-
            The message's latest death, if it is on the dead list or has been. The event stream gets a retried message
            from the gateway's own identity, so this names the message as it was sent.
          required: [id, from, at, attempts, times]
          properties:
            id: {$ref: "#/components/schemas/Hash"}
            from: {$ref: "#/components/schemas/Identity"}
            at: {type: string, format: date-time}
            attempts: {type: integer}
            reason: {type: string}
            times: {type: integer, description: How often it has died.}
        lapsed: {type: boolean, description: "The deadline has passed. Take the message, but do not act on it."}
        incomplete: {type: boolean, description: "A file without its payload, since its start was discarded or never sent."}
        confirmed: {type: string, format: date-time, description: The message is the verified confirmation of the one that it answers.}
        payload: {type: string, contentEncoding: base64, description: "Only GET /v1/dead leaves it out."}
        text: {type: string, description: "The payload again, if it is UTF-8, not empty, and came in one message."}
