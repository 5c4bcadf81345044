include: capitals_choice.yaml
task: capitals_answer
output_type: generate_until
doc_to_text: "Which city is the capital of {{country}}? The capital of {{country}} is"
doc_to_choice: null
doc_to_target: "{{cities[answer]}}"
generation_kwargs: {until: ["\n"], max_gen_toks: 20}
filter_list: [{name: city, filter: [{function: regex, regex_pattern: "(Paris|Rome|Oslo|Madrid)"}, {function: take_first}]}]
metric_list: [{metric: exact_match}]
