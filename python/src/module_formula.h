// Makes a PyTorch module a Formula, so that it is served, evaluated and kept current by the code
// that does so for the built-in models. The other half is in nightjar/torch/_scoring.py.
#pragma once

#include "binding.h"
#include "learn/models/torch/module_batch.h"
#include "serving/predict/model.h"

namespace nightjar::python {

// One version's weights, which Python may read only during the call that lends them.
struct PublishedModule {
  const Model* model;
};

// `make(published)` returns the *code* of a version: an object whose `score(published, batch)`
// gives log odds, as (rows, labels). An exception of `make` is passed on for the first version,
// and refuses any later one. One of `score` is always passed on.
ModuleFormulaMaker MakerOfFormulas(py::function make);

// The code of a model that was loaded with such a maker. Needs the GIL.
py::object CodeOf(const Model& model);

// Makes `rows` the batch, with the model's embeddings.
void HoldWithEmbeddings(const Model& model, const Rows& rows, ModuleBatch& batch);

// Whether this thread is inside a call of `make` or `score`.
bool IsInModuleCode();
// Has Python wait for those calls when it exits, and refuses later ones. A thread of ours that
// asked for the GIL after that would end the process.
void GuardModuleCodeAtExit();

}  // namespace nightjar::python
