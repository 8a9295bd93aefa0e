openapi: 3.1.0
info:
  title: Lattice
  version: "1"
  description: Real-time collaborative documents. http-api.md explains the error codes and the limits.
servers:
  - url: http://127.0.0.1:8080
security:
  - bearerToken: []
paths:
  /v1/documents/{id}:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
    put:
      operationId: createDocument
      summary: Creates a document as log entry 1.
      x-required-role: editor
      requestBody:
        content:
          application/json:
            schema:
              type: object
              maxProperties: 1
              additionalProperties: false
              properties:
                content: { $ref: "#/components/schemas/Delta" }
                text: { type: string, description: Gets a final newline if it has none. }
      responses:
        "201":
          description: The document is saved.
          content:
            application/json:
              schema:
                type: object
                required: [id, seq]
                properties:
                  id: { type: string }
                  seq: { $ref: "#/components/schemas/Seq" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: readDocument
      summary: Reads the current or a past version.
      x-required-role: viewer
      parameters:
        - name: seq
          in: query
          description: A past version. Needs the history permission.
          schema: { $ref: "#/components/schemas/Seq" }
      responses:
        "200":
          description: The content.
          content:
            application/json:
              schema:
                type: object
                required: [id, seq, content]
                properties:
                  id: { type: string }
                  seq: { $ref: "#/components/schemas/Seq" }
                  content: { $ref: "#/components/schemas/Delta" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/edits:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
    post:
      operationId: submitEdit
      summary: Saves an edit. A repeated request returns the original seq.
      x-required-role: editor
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [clientId, clientSeq, baseSeq, delta]
              additionalProperties: false
              properties:
                clientId: { type: string, pattern: "^[A-Za-z0-9_.:-]{1,64}$" }
                clientSeq: { $ref: "#/components/schemas/Seq" }
                baseSeq: { $ref: "#/components/schemas/Seq" }
                delta: { $ref: "#/components/schemas/Delta" }
      responses:
        "200":
          description: The edit is saved.
          content:
            application/json:
              schema:
                type: object
                required: [seq]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: readEdits
      summary: Reads a page of the log. Needs the history permission.
      x-required-role: viewer
      parameters:
        - { name: after, in: query, schema: { type: integer, format: int64, minimum: 0, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, default: 1000 } }
      responses:
        "200":
          description: Consecutive edits. Only an empty page marks the end.
          content:
            application/json:
              schema:
                type: object
                required: [edits]
                properties:
                  edits: { type: array, items: { $ref: "#/components/schemas/Edit" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/placement:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
    get:
      operationId: readPlacement
      summary: Names the sequencers that store the document.
      x-required-role: admin
      responses:
        "200":
          description: The placement.
          content:
            application/json:
              schema:
                type: object
                required: [shard, epoch, owner, replicas]
                properties:
                  shard: { type: integer }
                  epoch: { type: integer, format: int64 }
                  owner: { type: string }
                  replicas: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/stream:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
    get:
      operationId: openStream
      summary: Opens a WebSocket with the subprotocol lattice.v1. The token is in its first message; see protocol.md.
      security: []
      responses:
        "101": { description: The connection is now a WebSocket. }
        default: { $ref: "#/components/responses/Problem" }
  /healthz:
    get:
      operationId: checkLiveness
      security: []
      responses:
        "200": { description: The gateway runs. }
  /readyz:
    get:
      operationId: checkReadiness
      security: []
      responses:
        "200": { description: The gateway accepts clients. }
        default: { $ref: "#/components/responses/Problem" }
components:
  securitySchemes:
    bearerToken: { type: http, scheme: bearer, bearerFormat: JWT }
  parameters:
    DocumentId:
      name: id
      in: path
      required: true
      schema: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_.:-]{0,127}$" }
  responses:
    Problem:
      description: A 4xx changed no document. After a 5xx the outcome is unknown.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
  schemas:
    Seq: { type: integer, format: int64, minimum: 1 }
    Delta:
      type: object
      description: A canonical Quill Delta, with lengths in UTF-16 code units.
      required: [ops]
      additionalProperties: false
      properties:
        ops:
          type: array
          items:
            type: object
            additionalProperties: false
            oneOf: [{ required: [insert] }, { required: [retain] }, { required: [delete] }]
            properties:
              insert: { type: string, minLength: 1 }
              retain: { type: integer, minimum: 1 }
              delete: { type: integer, minimum: 1 }
              attributes: { type: object, minProperties: 1 }
    Edit:
      type: object
      required: [seq, user, clientId, clientSeq, time, delta]
      properties:
        seq: { $ref: "#/components/schemas/Seq" }
        user: { type: string }
        clientId: { type: string }
        clientSeq: { type: integer, format: int64 }
        time: { type: integer, format: int64, description: Unix milliseconds. }
        delta: { $ref: "#/components/schemas/Delta" }
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: { type: string }
        status: { type: integer }
        code: { type: string, description: Stable; listed in http-api.md. }
        detail: { type: string }
