openapi: 3.1.0
info:
  title: Lattice
  version: "1"
  description: Real-time collaborative documents. integrators/http-api.md explains retries and the error codes, and limits.md has the limits.
servers:
  - url: http://127.0.0.1:8080
security:
  - bearerToken: []
paths:
  /v1/documents:
    get:
      operationId: listDocuments
      summary: Lists the documents in order of ID. Needs the claim docPrefix, or doc=*.
      description: Omits deleted documents. During a failover, it may lack the writes of the last 5 s.
      x-required-role: viewer
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - { name: after, in: query, description: The next of the previous page., schema: { type: string } }
        - { name: limit, in: query, description: At most 1000 take effect., schema: { type: integer, minimum: 1, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [documents]
                properties:
                  documents: { type: array, items: { $ref: "#/components/schemas/DocumentSummary" } }
                  next: { type: string, description: Absent on the last page. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/changes:
    get:
      operationId: readChanges
      summary: Reads the documents that have changed after a cursor. Needs the claim docPrefix, or doc=*.
      description: While a shard has no owner, the others continue, and a page that would be empty gets 503 after 10 s. A cursor has at most 2,100 URL-safe characters.
      x-required-role: viewer
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - { name: cursor, in: query, description: From the previous page. Without it the feed starts with every document., schema: { type: string } }
        - { name: limit, in: query, description: At most 1000 take effect., schema: { type: integer, minimum: 1, default: 1000 } }
      responses:
        "200":
          description: One page, which is empty once the consumer is current.
          content:
            application/json:
              schema:
                type: object
                required: [changes, cursor]
                properties:
                  changes: { type: array, items: { $ref: "#/components/schemas/DocumentSummary" } }
                  cursor: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    put:
      operationId: createDocument
      summary: Creates a document as log entry 1.
      x-required-role: editor
      parameters:
        - $ref: "#/components/parameters/IfNoneMatch"
        - name: comments
          in: query
          description: Who may read the comments of a DOCX file, if the token has a side.
          schema: { type: string, enum: [private, shared], default: private }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              maxProperties: 1
              additionalProperties: false
              properties:
                content:
                  description: Inserts that end in a newline. Adjacent inserts, empty inserts and empty attributes are allowed.
                  type: object
                  required: [ops]
                  properties:
                    ops: { type: array, items: { type: object, required: [insert] } }
                text: { type: string, description: "Line ends become newlines, and other control characters except tab are removed. Gets a final newline if it has none." }
          application/vnd.openxmlformats-officedocument.wordprocessingml.document:
            schema: { type: string, format: binary }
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
                allOf:
                  - description: Only the response to a DOCX file has omissions.
                    properties:
                      omissions: { $ref: "#/components/schemas/Omissions" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: readDocument
      summary: Reads the current or a past version.
      x-required-role: viewer
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/VersionSeq"
        - $ref: "#/components/parameters/VersionTime"
      responses:
        "200":
          description: The content.
          headers:
            ETag: { description: Names the version and its generation., schema: { type: string } }
            Lattice-Generation:
              description: Changes when the document's numbers may have been reused.
              schema: { type: integer, format: int64 }
            Lattice-Resume-Token:
              description: Shows that the caller has read this version.
              schema: { type: string }
          content:
            application/json:
              schema:
                type: object
                required: [id, seq, content]
                properties:
                  id: { type: string }
                  seq: { $ref: "#/components/schemas/Seq" }
                  content: { $ref: "#/components/schemas/Delta" }
        "304": { description: The version is that of If-None-Match. }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteDocument
      summary: Deletes the document and its history permanently. Safe to repeat.
      x-required-role: admin
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - name: frozenSeq
          in: query
          description: The `seq` of the document's freeze. A frozen document is deleted only with it.
          schema: { $ref: "#/components/schemas/Seq" }
      responses:
        "200":
          description: The deletion is saved.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/edits:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: submitEdit
      summary: Saves an edit. A repeated request returns the original seq; another delta under its IDs gets client_seq_reused.
      description: If two edits choose the same wording of a conflict at once, an entry with the reserved clientId repair:SEQ deletes the second copy. Suggesting or resolving a change of an attribute with a text value needs the current seq, or the history permission.
      x-required-role: suggester
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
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
                suggest: { type: boolean, default: false, description: Saves the delta as a suggestion of the token's user. }
                resumeToken:
                  type: string
                  description: The Lattice-Resume-Token of baseSeq or an earlier version. With the generation parameter, it lets the authors of a conflict read its wordings.
                conflictId:
                  type: string
                  pattern: "^[1-9][0-9]{0,17}$"
                  description: The conflict of which this edit chooses a wording. What remains of its passage is accepted. A suggestion leaves the conflict open.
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
      description: A page has at most 10,000 edits and about 1 MiB. Deltas are as transformed.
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
  /v1/documents/{id}/versions:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: listVersions
      summary: Lists versions, latest first. Needs the history permission.
      x-required-role: viewer
      parameters:
        - { name: before, in: query, schema: { $ref: "#/components/schemas/Seq" } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, default: 50 } }
        - { name: named, in: query, schema: { type: boolean, default: false } }
      responses:
        "200":
          description: At most 500 versions.
          content:
            application/json:
              schema:
                type: object
                required: [versions]
                properties:
                  versions: { type: array, items: { $ref: "#/components/schemas/Version" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/versions/{seq}/name:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - { name: seq, in: path, required: true, schema: { $ref: "#/components/schemas/Seq" } }
    put:
      operationId: nameVersion
      summary: Sets the name of a version. Needs the history permission.
      x-required-role: editor
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: { type: string, minLength: 1, maxLength: 200 }
      responses:
        "200":
          description: The name is saved.
          content:
            application/json:
              schema:
                type: object
                required: [seq]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeVersionName
      summary: Removes the name of a version. Needs the history permission.
      x-required-role: editor
      responses:
        "200":
          description: The version has no name.
          content:
            application/json:
              schema:
                type: object
                required: [seq]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/conflicts:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: listConflicts
      summary: Lists the open conflicts, once the saved edits are checked.
      x-required-role: viewer
      parameters:
        - name: all
          in: query
          description: Fails without the history permission, which shows every wording.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The open conflicts in document order, with their passages in version `seq`.
          content:
            application/json:
              schema:
                type: object
                required: [seq, conflicts]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
                  conflicts:
                    type: array
                    items:
                      type: object
                      required: [id, start, end, users, wordings]
                      properties:
                        id: { type: string }
                        start: { type: integer }
                        end: { type: integer }
                        users: { type: array, items: { type: string } }
                        wordings: { $ref: "#/components/schemas/Wordings" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/conflicts/{conflictId}:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - { name: conflictId, in: path, required: true, schema: { type: string, pattern: "^[1-9][0-9]{0,17}$" } }
    put:
      operationId: storeConflict
      summary: Marks a passage, without wordings. Safe to repeat. A mark that overlaps an open conflict joins that one.
      x-required-role: editor
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seq, start, end]
              additionalProperties: false
              properties:
                seq: { $ref: "#/components/schemas/Seq" }
                start: { type: integer, minimum: 0 }
                end: { type: integer, minimum: 0 }
                users: { type: array, maxItems: 15, items: { type: string }, description: The other users involved. }
      responses:
        "200": { description: "The mark is saved. The body is `{id}`." }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: resolveConflict
      summary: Dismisses a conflict permanently. The text does not change. A frozen document answers 403.
      x-required-role: editor
      parameters:
        - name: seq
          in: query
          description: The version in which the caller saw the conflict. Later collisions in its passage stay marked.
          schema: { $ref: "#/components/schemas/Seq" }
        - name: reverted
          in: query
          deprecated: true
          description: From the SDK of 0.4.0. It has no effect.
          schema: { type: boolean, default: false }
      responses:
        "200": { description: "The conflict is resolved. The body is `{id}`." }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/comments:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: listComments
      summary: Lists the shared threads and those of the token's side.
      x-required-role: viewer
      responses:
        "200":
          description: The threads in document order, with their ranges in version `seq`.
          content:
            application/json:
              schema:
                type: object
                required: [seq, comments]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
                  comments: { type: array, items: { $ref: "#/components/schemas/Thread" } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: addThread
      summary: Starts a thread on the range from start to end of version seq.
      x-required-role: commenter
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seq, start, end, text]
              additionalProperties: false
              properties:
                seq: { $ref: "#/components/schemas/Seq" }
                start: { type: integer, minimum: 0 }
                end: { type: integer, minimum: 1 }
                text: { type: string, maxLength: 32000 }
                private: { type: boolean, default: false, description: Needs the claim side. }
      responses:
        "201": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/comments/{commentId}:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - $ref: "#/components/parameters/CommentId"
    delete:
      operationId: deleteComment
      summary: Deletes the caller's reply, or the thread of the caller's first comment. An admin may delete any.
      x-required-role: commenter
      responses:
        "200": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/comments/{commentId}/replies:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - $ref: "#/components/parameters/CommentId"
    post:
      operationId: addReply
      summary: Adds a reply, and reopens the thread.
      x-required-role: commenter
      requestBody: { $ref: "#/components/requestBodies/CommentText" }
      responses:
        "201": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/comments/{commentId}/text:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - $ref: "#/components/parameters/CommentId"
    put:
      operationId: setCommentText
      summary: Replaces the text of the caller's comment.
      x-required-role: commenter
      requestBody: { $ref: "#/components/requestBodies/CommentText" }
      responses:
        "200": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/comments/{commentId}/resolution:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - $ref: "#/components/parameters/CommentId"
    put:
      operationId: resolveThread
      summary: Resolves the thread.
      x-required-role: commenter
      responses:
        "200": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: reopenThread
      summary: Reopens the thread.
      x-required-role: commenter
      responses:
        "200": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/comments/{commentId}/share:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
      - $ref: "#/components/parameters/CommentId"
    post:
      operationId: shareThread
      summary: Replaces the caller's private thread by a shared one with a new ID. An admin may share any of its side.
      x-required-role: commenter
      responses:
        "200": { $ref: "#/components/responses/Thread" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/authors:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: listAuthors
      summary: Lists the display names of the users who have changed the document. Needs the history permission.
      x-required-role: viewer
      parameters:
        - { name: after, in: query, description: The last user of the previous page., schema: { type: string } }
      responses:
        "200":
          description: Up to 250 authors, ordered by user.
          content:
            application/json:
              schema:
                type: object
                required: [authors, hasMore]
                properties:
                  authors:
                    type: array
                    items:
                      type: object
                      required: [user, name]
                      properties:
                        user: { type: string }
                        name: { type: string }
                  hasMore: { type: boolean }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/names:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: listNames
      summary: Lists the display names of the users of the open conflicts and of the freeze.
      x-required-role: viewer
      responses:
        "200":
          description: Those of the users who have a name, ordered by user.
          content:
            application/json:
              schema:
                type: object
                required: [authors]
                properties:
                  authors:
                    type: array
                    items:
                      type: object
                      required: [user, name]
                      properties:
                        user: { type: string }
                        name: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/redline:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: readRedline
      summary: Compares two versions. Needs the history permission.
      x-required-role: viewer
      parameters:
        - { name: from, in: query, required: true, schema: { $ref: "#/components/schemas/Seq" } }
        - { name: to, in: query, description: Defaults to the current version., schema: { $ref: "#/components/schemas/Seq" } }
        - { name: format, in: query, schema: { type: string, enum: [json, docx], default: json } }
      responses:
        "200":
          description: The passages in document order, or a Word file with tracked changes.
          content:
            application/vnd.openxmlformats-officedocument.wordprocessingml.document: { schema: { type: string, format: binary } }
            application/json:
              schema:
                type: object
                required: [from, to, passages]
                properties:
                  from: { $ref: "#/components/schemas/Seq" }
                  to: { $ref: "#/components/schemas/Seq" }
                  passages: { type: array, items: { $ref: "#/components/schemas/Passage" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/restore:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: restoreVersion
      summary: Saves the edit that turns version baseSeq into version seq. Needs the history permission.
      description: Fails with seq_mismatch if another restore was saved after baseSeq, and with edit_too_large if the versions differ too much. Its entry has the reserved clientId restore:SEQ:BASESEQ.
      x-required-role: editor
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seq, baseSeq]
              additionalProperties: false
              properties:
                seq: { $ref: "#/components/schemas/Seq" }
                baseSeq: { $ref: "#/components/schemas/Seq" }
      responses:
        "200":
          description: The edit is saved. A repeated request returns the original seq.
          content:
            application/json:
              schema:
                type: object
                required: [seq]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/suggestions:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: listSuggestions
      summary: Lists the open suggestions in document order.
      x-required-role: viewer
      responses:
        "200":
          description: The suggestions of the current version.
          content:
            application/json:
              schema:
                type: object
                required: [seq, suggestions]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
                  suggestions:
                    type: array
                    items:
                      type: object
                      required: [id, author, name, start, end, insertedText, deletedText, formats]
                      properties:
                        id: { type: string }
                        author: { type: string }
                        name: { type: string }
                        start: { type: integer }
                        end: { type: integer }
                        insertedText: { type: string }
                        deletedText: { type: string }
                        formats: { type: object, description: The new value of each changed attribute. }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: importReturnedDraft
      summary: Saves the differences between a Word file and the version that was sent as suggestions. Safe to repeat.
      x-required-role: suggester
      parameters:
        - { name: seq, in: query, required: true, description: An earlier version needs the history permission., schema: { $ref: "#/components/schemas/Seq" } }
        - name: comments
          in: query
          description: Who may read the file's new comments, if the token has a side.
          schema: { type: string, enum: [private, shared], default: private }
      requestBody:
        required: true
        content:
          application/vnd.openxmlformats-officedocument.wordprocessingml.document:
            schema: { type: string, format: binary }
      responses:
        "200":
          description: The suggestions are saved. Without any, seq is that of the request.
          content:
            application/json:
              schema:
                type: object
                required: [seq, trackedCount, untrackedCount, omissions]
                properties:
                  seq: { $ref: "#/components/schemas/Seq" }
                  trackedCount: { type: integer }
                  untrackedCount: { type: integer }
                  omissions: { $ref: "#/components/schemas/Omissions" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/suggestions/accept:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: acceptSuggestions
      summary: Accepts suggestions as version seq has them. Safe to repeat.
      description: A decision that exceeds the limits of one edit is saved as several, and the answer has the last one's seq. So is a rejection.
      x-required-role: editor
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/SuggestionSelection" }
      responses:
        "200":
          description: The edit is saved.
          content:
            application/json:
              schema: { type: object, required: [seq], properties: { seq: { $ref: "#/components/schemas/Seq" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/suggestions/reject:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: rejectSuggestions
      summary: Rejects suggestions as version seq has them; for a suggester, only its own. Safe to repeat.
      x-required-role: suggester
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/SuggestionSelection" }
      responses:
        "200":
          description: The edit is saved.
          content:
            application/json:
              schema: { type: object, required: [seq], properties: { seq: { $ref: "#/components/schemas/Seq" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/convert:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: convertFile
      summary: Returns the content of a DOCX file, and stores nothing.
      x-required-role: editor
      requestBody:
        required: true
        content:
          application/vnd.openxmlformats-officedocument.wordprocessingml.document:
            schema: { type: string, format: binary }
      responses:
        "200":
          description: What an import would store.
          content:
            application/json:
              schema:
                type: object
                required: [content, omissions]
                properties:
                  content: { $ref: "#/components/schemas/Delta" }
                  omissions: { $ref: "#/components/schemas/Omissions" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/export:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    get:
      operationId: exportDocument
      summary: Renders the current or a past version with clause numbers, or as the canonical JSON that a freeze hashes.
      x-required-role: viewer
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - { name: format, in: query, schema: { type: string, enum: [text, html, json, docx], default: text } }
        - name: comments
          in: query
          description: The threads in a DOCX file of the current version, unless it is frozen. All includes those private to the token's side.
          schema: { type: string, enum: [shared, all, none], default: shared }
        - { name: suggestions, in: query, description: Exports a clean copy., schema: { type: string, enum: [accepted, rejected] } }
        - $ref: "#/components/parameters/VersionSeq"
        - $ref: "#/components/parameters/VersionTime"
      responses:
        "200":
          description: The file, as an attachment.
          content:
            text/plain: { schema: { type: string } }
            text/html: { schema: { type: string } }
            application/vnd.openxmlformats-officedocument.wordprocessingml.document: { schema: { type: string, format: binary } }
            application/json: { schema: { $ref: "#/components/schemas/Delta" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/freeze:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: freezeDocument
      summary: Freezes the document permanently if seq is its current version. Safe to repeat.
      description: A document that is already frozen is checked for suggestions and conflicts too.
      x-required-role: admin
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              oneOf: [{ required: [seq] }, { required: [latest] }]
              additionalProperties: false
              properties:
                seq: { $ref: "#/components/schemas/Seq" }
                latest: { const: true, description: Freezes whichever version is current. }
                ignoreSuggestions: { type: boolean, default: false, description: Otherwise an open suggestion fails the request with open_suggestions. }
                ignoreConflicts:
                  type: [boolean, array]
                  items: { type: string, pattern: "^[0-9]{1,18}$" }
                  default: false
                  description: The IDs of the open conflicts to freeze as they read, or true for all. Any other fails the request with open_conflicts.
      responses:
        "200":
          $ref: "#/components/responses/Freeze"
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: readFreeze
      summary: Reads the freeze; not_found if there is none.
      x-required-role: viewer
      responses:
        "200":
          $ref: "#/components/responses/Freeze"
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/hold:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    put:
      operationId: placeHold
      summary: Places a legal hold, which refuses deletion.
      x-required-role: admin
      responses:
        "200": { $ref: "#/components/responses/Hold" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: liftHold
      summary: Lifts the legal hold.
      x-required-role: admin
      responses:
        "200": { $ref: "#/components/responses/Hold" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: readHold
      summary: Reads the legal hold.
      x-required-role: admin
      responses:
        "200": { $ref: "#/components/responses/Hold" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/documents/{id}/placement:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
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
  /v1/documents/{id}/revocations:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: revokeDocumentTokens
      summary: Refuses, for this document, every token that a user has been issued so far.
      x-required-role: admin
      requestBody: &revocationBody
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [user]
              additionalProperties: false
              properties:
                user: { type: string, minLength: 1, maxLength: 256 }
      responses: &revocationResponses
        "200":
          description: The revocation is stored.
          content:
            application/json:
              schema:
                type: object
                required: [issuedBefore]
                properties:
                  issuedBefore: { type: integer, format: int64, description: Milliseconds since the Unix epoch. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/revocations:
    parameters:
      - $ref: "#/components/parameters/Generation"
    post:
      operationId: revokeTokens
      summary: Refuses every token that a user has been issued so far. Needs a token for all documents.
      x-required-role: admin
      requestBody: *revocationBody
      responses: *revocationResponses
  /v1/documents/{id}/stream:
    parameters:
      - $ref: "#/components/parameters/DocumentId"
    get:
      operationId: openStream
      summary: Opens a WebSocket with the subprotocol lattice.v1. The token is in its first message; see integrators/protocol.md.
      security: []
      responses:
        "101": { description: The connection is now a WebSocket. }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: openHttpStream
      summary: Opens an HTTP stream, which replaces a WebSocket; see integrators/protocol.md.
      security: []
      responses:
        "200": { description: The frames of the stream., content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/stream-messages:
    post:
      operationId: sendStreamMessages
      summary: Sends messages on an HTTP stream, whose key is the bearer token; see integrators/protocol.md.
      security: []
      parameters:
        - { name: route, in: query, description: The ID of the stream's gateway., schema: { type: string } }
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "204": { description: The messages were received. }
        "421": { description: The request reached another gateway. }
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
    Generation:
      name: generation
      in: query
      description: >-
        Fails the request with generation_mismatch unless the document still has this Lattice-Generation. After a restore from
        backup or a forced recovery, an edit, restore, freeze, version name or new thread without it gets generation_required, also on newer documents.
      schema: { type: integer, format: int64, minimum: 1 }
    CommentId: { name: commentId, in: path, required: true, schema: { type: string, pattern: "^[1-9][0-9]{0,17}$" } }
    IfMatch:
      name: If-Match
      in: header
      description: Fails the request with precondition_failed unless the document has this ETag, checked atomically with a write. It also stands for generation.
      schema: { type: string }
    IfNoneMatch: { name: If-None-Match, in: header, description: "ETags, or * for any version. If one matches, a read gets 304 and a write 412.", schema: { type: string } }
    Prefix:
      name: prefix
      in: query
      description: The start of the IDs. It is narrowed to the token's docPrefix.
      schema: { type: string }
    VersionSeq:
      name: seq
      in: query
      description: A past version. Needs the history permission.
      schema: { $ref: "#/components/schemas/Seq" }
    VersionTime:
      name: time
      in: query
      description: Instead of seq, the last version without an entry after this time, in Unix milliseconds or RFC 3339. Needs the history permission.
      schema: { type: string }
  requestBodies:
    CommentText:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [text]
            additionalProperties: false
            properties:
              text: { type: string, maxLength: 32000 }
  responses:
    Hold:
      description: The durable state of the hold.
      content:
        application/json:
          schema:
            type: object
            required: [id, held]
            properties:
              id: { type: string }
              held: { type: boolean }
              user: { type: string, description: Who has last placed or lifted it. }
              time: { type: integer, format: int64, description: Unix milliseconds. }
    Thread:
      description: The change is durable. The body is the thread and the `seq` of its range, or `{seq, id, revision, deleted}`.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Thread" }
    Freeze:
      description: The document is frozen.
      content:
        application/json:
          schema:
            type: object
            required: [seq, sha256, user, time]
            properties:
              seq: { $ref: "#/components/schemas/Seq" }
              sha256: { type: string, description: "Of the export with format=json, which is the content as canonical JSON (RFC 8785)." }
              user: { type: string }
              time: { type: integer, format: int64, description: Unix milliseconds. }
    Problem:
      description: A 4xx changed no document. After a 5xx the outcome is unknown. A request may take 120 s, which each 3 kB extend by 1 s.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
  schemas:
    Comment:
      type: object
      required: [id]
      properties:
        id: { type: string }
        user: { type: string }
        name: { type: string }
        time: { type: integer, format: int64, description: Unix milliseconds. }
        text: { type: string }
        edited: { type: boolean }
    Thread:
      allOf:
        - $ref: "#/components/schemas/Comment"
        - type: object
          required: [revision]
          properties:
            start: { type: integer }
            end: { type: integer, description: Equals start while the text is deleted. }
            private: { type: boolean }
            resolved: { type: boolean }
            replies: { type: array, items: { $ref: "#/components/schemas/Comment" } }
            revision: { type: integer, description: Rises with each change other than that of the range. }
    SuggestionSelection:
      type: object
      required: [seq]
      oneOf: [{ required: [ids] }, { required: [all] }]
      additionalProperties: false
      properties:
        seq: { $ref: "#/components/schemas/Seq" }
        ids: { type: array, minItems: 1, items: { type: string } }
        all: { const: true }
    Wordings:
      type: array
      description: Empty if the conflict has none, or the caller may not read them.
      items:
        type: object
        required: [user, content]
        additionalProperties: false
        properties:
          user: { type: string }
          content: { $ref: "#/components/schemas/Delta" }
    DocumentSummary:
      type: object
      required: [id, seq, deleted, frozen]
      properties:
        id: { type: string }
        seq: { $ref: "#/components/schemas/Seq" }
        deleted: { type: boolean }
        frozen: { type: boolean }
    Omissions:
      type: array
      description: What an import did not keep, most serious first. lawyers/word-files.md lists the codes.
      items:
        type: object
        required: [code, count, message]
        properties:
          code: { type: string }
          count: { type: integer, minimum: 1 }
          message: { type: string }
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
    Version:
      type: object
      required: [seq, time, users]
      properties:
        seq: { $ref: "#/components/schemas/Seq" }
        time: { type: integer, format: int64, description: Unix milliseconds. }
        users: { type: array, maxItems: 8, items: { type: string } }
        name: { type: string }
    Passage:
      type: object
      required: [type, content]
      properties:
        type: { type: string, enum: [unchanged, inserted, deleted, formatted] }
        user: { type: string }
        formatUsers:
          description: By attribute, the other users who changed the formats of a formatted or inserted passage.
          type: object
          additionalProperties: { type: string }
        content: { $ref: "#/components/schemas/Delta" }
        previousContent:
          description: Only for a formatted passage. The same text with the formats of the earlier version.
          $ref: "#/components/schemas/Delta"
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: { type: string }
        status: { type: integer }
        code: { type: string, description: Stable; listed in integrators/http-api.md. }
        detail: { type: string }
