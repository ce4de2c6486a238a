# New clients waited behind strangers that kept reconnecting

## How it showed

Connections without a token sent a thousand requests each, hung up, and came again. A new client with a good token then waited up to 3.4 s for its first answer,
of which its TLS handshake took 11 ms.

## The cause

All strangers [share a few turns](strangers-delayed-others.md), with one place in line for each connection. Every client is a stranger until its first request has been
looked at, so it waited behind up to 2,048 connections, and each round of the line also made new handshakes.

## The fix

The first two requests of a connection have a line of their own, which moves twice as fast as connections are accepted. It is two because a browser sends a preflight first.

## The test

`a_new_client_does_not_wait_behind_connections_that_have_shown_no_token` in the frontend's tests. It counts turns, and measures no time.

## The cost

One round may now check 64 more signatures. A flood of handshakes still needs a firewall.
