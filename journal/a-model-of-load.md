# A model of load
