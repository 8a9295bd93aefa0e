package dev.lattice.conflict;

/** One sequence of edits. Two tabs of one user are different clients. */
record Client(String user, String clientId) {}
