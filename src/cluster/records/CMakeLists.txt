nightjar_module(records nightjar_job)
