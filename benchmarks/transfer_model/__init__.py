"""A discrete-event model of links, hubs and relays that drives the real transfer planner."""
