# The survey showed healthy brokers as silent

- **Found by:** a model testing the operator's tools.
- **Symptom:** While the running members were recovering, `status --brokers` showed every broker as `silent`.
- **Cause:** A member without a root queries its subscribers, but a broker answered only its adopted parent.
- **Fix:** A broker answers on every link on which it has subscribed.
- **Cost:** None.
- **Tests:** `TestBrokersAnswerTheSurveyOfAMemberWithoutARoot`.
