export interface Comment {
  readonly id: string;
  readonly user: string;
  /** The author's display name. For a comment from a Word file, `user` is the user who imported it. */
  readonly name: string;
  /** Unix milliseconds. */
  readonly time: number;
  readonly text: string;
  readonly edited: boolean;
}

/** A first comment, whose ID is the thread's, and its replies. */
export interface CommentThread extends Comment {
  /** Indexes into the local copy, as it was when `getThreads` was called. They are equal while the text is deleted. */
  readonly start: number;
  readonly end: number;
  /** Whether only this user's side gets the thread. */
  readonly private: boolean;
  readonly resolved: boolean;
  readonly replies: readonly Comment[];
  /** Rises with each change other than that of the range. */
  readonly revision: number;
}

export interface NewThread {
  /** Indexes into the local copy. */
  readonly start: number;
  readonly end: number;
  readonly text: string;
  /** Needs a token with the claim `side`. Default: false. */
  readonly private?: boolean;
}

/**
 * The comments of an open document. A change needs the role "commenter" and a connection. It is repeated until the
 * client's timeout, applies once, and resolves when it is durable.
 */
export interface DocumentComments {
  /** The claim `side` of this user's token, or null. */
  readonly side: string | null;
  /** Returns the threads that this user may read, in document order. They arrive just after the document opens. */
  getThreads(): CommentThread[];
  /** Resolves when `getThreads` has every change that was durable at this call. */
  loadThreads(): Promise<void>;
  /** Waits until the pending edits are saved, and resolves with the thread's ID. */
  addThread(thread: NewThread): Promise<string>;
  /** Also reopens a resolved thread. */
  addReply(threadId: string, text: string): Promise<void>;
  setResolved(threadId: string, isResolved: boolean): Promise<void>;
  /** Replaces the text of this user's own comment. */
  setText(commentId: string, text: string): Promise<void>;
  /** Deletes this user's own reply, or a whole thread by its first comment. An admin may delete any. */
  deleteComment(commentId: string): Promise<void>;
  /** Shows this user's private thread, with its replies, to everyone. Resolves with its new ID. */
  shareThread(threadId: string): Promise<string>;
}
