# The promise check of 0.3.0

A model that wrote none of the code records what clients send and get back while nodes fail under load, and checks the record against each promise.
It found [DA1](bugs/da1-nodes-list-different-saves.md), and that `pending_count` is only an estimate before a site's start.
