# A model of 30 billion events that starts cold
