"""LightGBM: trees.py LEARNED.parquet TESTED.parquet LABEL SEED {default | tuned}.

It prints the AUC on the tested rows if the label is a boolean, and otherwise the RMSE. Text columns are categories.
"""
import sys

import lightgbm
import pandas


def tuned(settings, rows, labels):
    """The size and number of trees that do best on a tenth of the rows."""
    held = rows.sample(frac=0.1, random_state=0).index
    training = lightgbm.Dataset(rows.drop(held), labels.drop(held), free_raw_data=False)
    check = training.create_valid(rows.loc[held], labels.loc[held])
    trials = []
    for leaves in (15, 63, 255):
        trial = dict(settings, num_leaves=leaves, learning_rate=0.05, subsample=0.8, subsample_freq=1)
        model = lightgbm.train(trial, training, 1000, [check], callbacks=[lightgbm.early_stopping(50, verbose=False)])
        trials.append((model.best_score["valid_0"][settings["metric"]], dict(trial, n_iter=model.best_iteration)))
    best = max if settings["metric"] == "auc" else min
    return best(trials, key=lambda scored: scored[0])[1]


def main(learned_file, tested_file, label, seed, effort):
    learned = pandas.read_parquet(learned_file)
    rows = pandas.concat([learned, pandas.read_parquet(tested_file)], ignore_index=True)
    labels = rows.pop(label)
    rows = rows.astype({name: "category" for name in rows if not pandas.api.types.is_numeric_dtype(rows[name])})
    objective, metric = ("binary", "auc") if labels.dtype == bool else ("regression", "rmse")
    settings = {"objective": objective, "metric": metric, "seed": int(seed), "verbose": -1, "num_threads": 1}
    split = len(learned)
    if effort == "tuned":
        settings = tuned(settings, rows[:split], labels[:split])
    training = lightgbm.Dataset(rows[:split], labels[:split])
    model = lightgbm.train(settings, training, valid_sets=[training.create_valid(rows[split:], labels[split:])])
    print(model.best_score["valid_0"][metric])


main(*sys.argv[1:])
